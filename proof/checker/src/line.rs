//! Reading a log, line by line and word by word.

use meridian_world::Threshold;

use crate::{
    HistoryError,
    history::Log,
    spans::{NEVER, Time},
};

/// What is wrong with a line.
pub(crate) type Problem = &'static str;

pub(crate) const UNKNOWN_WORD: Problem = "the first word is not one that this kind of log has";

/// What is left of one line.
pub(crate) struct Line<'a> {
    rest: &'a [u8],
    offset_us: i64,
}

impl Log {
    /// Gives `take` the first word and the rest of each line.
    pub fn read(
        &self,
        mut take: impl FnMut(&[u8], &mut Line) -> Result<(), Problem>,
    ) -> Result<(), HistoryError> {
        let mut reader = self.open()?;
        let mut text = Vec::new();
        for number in 1.. {
            text.clear();
            if reader.read_until(b'\n', &mut text).map_err(HistoryError::at(&self.path))? == 0 {
                break;
            }
            let mut line = Line { rest: text.trim_ascii_end(), offset_us: self.offset_us };
            take(line.word(), &mut line).map_err(|problem| HistoryError::Format {
                path: self.path.clone(),
                line: number,
                problem: problem.to_owned(),
            })?;
        }
        Ok(())
    }
}

impl<'a> Line<'a> {
    pub fn word(&mut self) -> &'a [u8] {
        let end = self.rest.iter().position(|&byte| byte == b' ').unwrap_or(self.rest.len());
        let (word, rest) = self.rest.split_at(end);
        self.rest = rest.get(1..).unwrap_or_default();
        word
    }

    #[inline]
    pub fn number<N: TryFrom<u64>>(&mut self) -> Result<N, Problem> {
        const BAD: Problem = "a number is missing, malformed or too large";
        let (mut number, mut length) = (0u64, 0);
        while let Some(digit @ b'0'..=b'9') = self.rest.get(length) {
            let tens = number.checked_mul(10);
            number = tens.and_then(|it| it.checked_add((digit - b'0').into())).ok_or(BAD)?;
            length += 1;
        }
        self.rest = match &self.rest[length..] {
            [b' ', rest @ ..] | rest @ [] if length > 0 => rest,
            _ => return Err(BAD),
        };
        number.try_into().map_err(|_| BAD)
    }

    /// Goes on to the first word that is neither a number nor a dash.
    pub fn skip_numbers(&mut self) {
        let word = self.rest.iter().position(u8::is_ascii_alphabetic);
        self.rest = &self.rest[word.unwrap_or(self.rest.len())..];
    }

    /// The bits of a number that may be negative.
    pub fn signed(&mut self) -> Result<u32, Problem> {
        let number = String::from_utf8_lossy(self.word()).parse::<i32>();
        number.map(i32::cast_unsigned).map_err(|_| "a number is missing, malformed or too large")
    }

    /// The words at the end of a state's line: whether it is an avatar, and its parent or 0.
    pub fn state_words(&mut self) -> Result<(Option<bool>, u64), Problem> {
        let (mut is_avatar, mut parent) = (None, 0);
        loop {
            match self.word() {
                b"avatar" => is_avatar = Some(self.word() == b"1"),
                b"parent" => parent = self.number()?,
                _ => return Ok((is_avatar, parent)),
            }
        }
    }

    /// `N` numbers, or one dash.
    pub fn optional<T, const N: usize>(&mut self) -> Result<Option<[T; N]>, Problem>
    where
        T: TryFrom<u64> + Copy + Default,
    {
        if self.rest.starts_with(b"-") {
            self.word();
            return Ok(None);
        }
        let mut numbers = [T::default(); N];
        for number in &mut numbers {
            *number = self.number()?;
        }
        Ok(Some(numbers))
    }

    /// A decimal, or a dash.
    pub fn threshold(&mut self) -> Result<Option<Threshold>, Problem> {
        let text = String::from_utf8_lossy(self.word());
        (text != "-").then(|| text.parse()).transpose().map_err(|_| "this is no threshold")
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// A time, moved to the run's clock.
    pub fn time(&mut self) -> Result<Time, Problem> {
        let time = self.number::<Time>()?.saturating_add(self.offset_us);
        (-NEVER..NEVER).contains(&time).then_some(time).ok_or("the time is out of range")
    }

    pub fn remark(&self) -> String {
        String::from_utf8_lossy(self.rest).into_owned()
    }
}
