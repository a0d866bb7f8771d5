//! Mutating text by its lines, words and numbers.

use crate::Fuzzer;

#[rustfmt::skip]
const ODD_WORDS: &[&str] = &[
    "", "-1", "0.0", "1e308", "1e-400", "nan", "inf", "0x10", "1_000", "99999999999999999999999",
    "null", "true", "[]", "{}", "[", "{\"a\":", "\"\"", "\\u0000", "\\ud800", "é", "\u{feff}", "\r",
];

fn is_in_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"_-.".contains(byte)
}

impl Fuzzer {
    pub(crate) fn mutate_text(&mut self, input: &mut Vec<u8>) {
        let separator = *self.pick(b"\n\n,");
        *input = match self.below(4) {
            0 => self.shuffle(input.split_inclusive(|byte| *byte == separator).collect()),
            _ => self.reword(input.chunk_by(|a, b| is_in_word(a) == is_in_word(b)).collect()),
        };
    }

    fn shuffle(&mut self, mut parts: Vec<&[u8]>) -> Vec<u8> {
        if !parts.is_empty() {
            let (from, to) = (self.below(parts.len()), self.below(parts.len()));
            match self.below(3) {
                0 => parts.swap(from, to),
                1 => drop(parts.remove(from)),
                _ => drop(parts.splice(to..to, vec![parts[from]; self.repeats()])),
            }
        }
        parts.concat()
    }

    fn reword(&mut self, parts: Vec<&[u8]>) -> Vec<u8> {
        let words: Vec<_> = (0..parts.len()).filter(|&at| is_in_word(&parts[at][0])).collect();
        let Some(&at) = words.get(self.below(words.len())) else { return Vec::new() };
        let number = str::from_utf8(parts[at]).ok().and_then(|word| word.parse().ok());
        let word = match (self.below(4), number) {
            (0, _) => self.pick(ODD_WORDS).repeat(self.repeats()).into_bytes(),
            (1, _) | (_, None) => parts[*self.pick(&words)].to_vec(),
            (_, Some(number)) => self.edge(number).to_string().into_bytes(),
        };
        [parts[..at].concat(), word, parts[at + 1..].concat()].concat()
    }
}
