//! Mutating one field of a Protobuf message, at any depth, and keeping the rest well formed.

use crate::{Fuzzer, varints};

#[derive(Clone)]
enum Value {
    Number(u64),
    Nested(Vec<u8>),
}

/// `None` if it is no message, or has wire types that our schema doesn't use.
fn parse(mut bytes: &[u8]) -> Option<Vec<(u64, Value)>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let (key, number) = (varints::take(&mut bytes)?, varints::take(&mut bytes)?);
        let value = match key & 7 {
            0 => Value::Number(number),
            2 => Value::Nested(bytes.split_off(..number as usize)?.to_vec()),
            _ => return None,
        };
        fields.push((key >> 3, value));
    }
    Some(fields)
}

fn write(fields: &[(u64, Value)], bytes: &mut Vec<u8>) {
    bytes.clear();
    for (tag, value) in fields {
        let (wire_type, number, rest) = match value {
            Value::Number(number) => (0, *number, &[][..]),
            Value::Nested(nested) => (2, nested.len() as u64, &nested[..]),
        };
        varints::put(tag << 3 | wire_type, bytes);
        varints::put(number, bytes);
        bytes.extend(rest);
    }
}

impl Fuzzer {
    pub(crate) fn mutate_protobuf(&mut self, input: &mut Vec<u8>) {
        let Some(mut fields) = parse(input) else { return self.mutate_varints(input) };
        let (at, tag) = (self.below(fields.len()), 1 + self.below(12) as u64);
        match (self.below(20), fields.get_mut(at)) {
            (0, _) | (_, None) => fields.push((tag, Value::Number(self.edge(0)))),
            (1, _) => fields.push((tag, Value::Nested(vec![8; 2 * self.repeats()]))),
            (2, _) => drop(fields.remove(at)),
            (3, Some(field)) => field.0 = tag,
            (4, Some(field)) => {
                let copies = vec![field.clone(); self.repeats()];
                fields.extend(copies);
            }
            (_, Some((_, Value::Number(number)))) => *number = self.edge(*number),
            (_, Some((_, Value::Nested(nested)))) => self.mutate_protobuf(nested),
        }
        write(&fields, input);
    }
}
