//! Mutating a run of varints without a schema.

use crate::Fuzzer;

pub(crate) fn take(bytes: &mut &[u8]) -> Option<u64> {
    let last = bytes.iter().take(10).position(|byte| *byte < 0x80)?;
    let groups = bytes.split_off(..=last)?;
    Some(groups.iter().rfold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f)))
}

pub(crate) fn put(mut value: u64, bytes: &mut Vec<u8>) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

/// Each varint's start, end and value. Raw bytes are taken for varints too, which does no harm.
fn scan(input: &[u8]) -> Vec<(usize, usize, u64)> {
    let mut rest = input;
    let next = || {
        let (start, value) = (input.len() - rest.len(), take(&mut rest)?);
        Some((start, input.len() - rest.len(), value))
    };
    std::iter::from_fn(next).collect()
}

/// Returns by how many bytes the input grew.
fn replace(input: &mut Vec<u8>, (start, end): (usize, usize), value: u64) -> i64 {
    let mut bytes = Vec::new();
    put(value, &mut bytes);
    let growth = bytes.len() as i64 - (end - start) as i64;
    input.splice(start..end, bytes);
    growth
}

impl Fuzzer {
    /// Changes one number, and mends what looks like the length of a string around it.
    pub(crate) fn mutate_varints(&mut self, input: &mut Vec<u8>) {
        let varints = scan(input);
        let Some(&(at, end, old)) = varints.get(self.below(varints.len())) else { return };
        let length_bytes = input.len();
        let growth = replace(input, (at, end), self.edge(old));
        let spans_it = |&&(_, after, value): &&(usize, usize, u64)| {
            after <= at && ((end - after) as u64..=(length_bytes - after) as u64).contains(&value)
        };
        let lengths: Vec<_> = varints.iter().filter(spans_it).collect();
        if let Some(&&(start, end, length)) = lengths.get(self.below(lengths.len() + 1)) {
            replace(input, (start, end), length.saturating_add_signed(growth));
        }
    }
}
