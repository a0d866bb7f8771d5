//! Mutations that any input can take, and the choice among them.

use rand::RngExt;

use crate::Fuzzer;

/// How an input is built, so that most mutants get past a decoder's first checks.
#[derive(Clone, Copy, Debug)]
pub enum Grammar {
    /// Nothing is known of it.
    Bytes,
    /// Varints, some of which are lengths: postcard, and packed frames.
    Varints,
    /// Protobuf's fields, nested.
    Protobuf,
    /// Lines, words and numbers: JSON, TOML, CSV and HTTP.
    Text,
}

impl Fuzzer {
    /// `valid`, with one mutation or a few. It is never the same as `valid`.
    pub fn mutate(&mut self, grammar: Grammar, valid: &[u8]) -> Vec<u8> {
        let mut input = valid.to_vec();
        while input == valid || self.below(3) == 0 {
            match grammar {
                _ if self.below(5) == 0 => self.mutate_bytes(&mut input),
                Grammar::Bytes => self.mutate_bytes(&mut input),
                Grammar::Varints => self.mutate_varints(&mut input),
                Grammar::Protobuf => self.mutate_protobuf(&mut input),
                Grammar::Text => self.mutate_text(&mut input),
            }
        }
        input
    }

    pub(crate) fn mutate_bytes(&mut self, input: &mut Vec<u8>) {
        let start = self.below(input.len());
        let longest = *self.pick(&[1, 4, 32]);
        let span = start..input.len().min(start + 1 + self.below(longest));
        match self.below(8) {
            0 | 1 => input[span].iter_mut().take(1).for_each(|byte| *byte ^= 1 << self.below(8)),
            2 => self.dice.fill(&mut input[span]),
            3 => input[span].fill(*self.pick(&[0, 1, 0x7e, 0x7f, 0x80, 0xff])),
            4 => drop(input.drain(span)),
            5 => input.insert(start, self.dice.random()),
            6 => input.truncate(start),
            _ => {
                let (copies, to) = (input[span].repeat(self.repeats()), self.below(input.len()));
                input.splice(to..to, copies);
            }
        }
    }

    /// A number that is near `old`, or at the edge of some type or limit.
    pub(crate) fn edge(&mut self, old: u64) -> u64 {
        let centre = match self.below(6) {
            0 | 1 => old,
            2 => self.below(16) as u64,
            3 => self.dice.random::<u64>() >> self.below(64),
            4 => *self.pick(&[0, 1 << 31, 1 << 32, 1 << 53, 1 << 63, 500_000, 4_096_000]),
            _ => 1 << self.below(64),
        };
        centre.wrapping_add_signed(self.dice.random_range(-2..=1))
    }

    /// How often to repeat something. Now and then it is enough to fill a queue, or a stack.
    pub(crate) fn repeats(&mut self) -> usize {
        if self.below(200) == 0 { 300 } else { 1 + self.below(2) }
    }
}
