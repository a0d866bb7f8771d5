//! Postcard, for the places where it is the bottleneck.

use meridian_world::{HashMap, ObjectId};
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Deserializer, Serialize};

/// The longest varint.
const FEW_BYTES: usize = 10;

/// Appends `value` in postcard's format.
///
/// The library's own writers call `memcpy` for each varint, which costs more than all the rest.
pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("a Vec has room for anything");
}

/// Reads a map as the list of pairs that it is on the wire. Postcard holds a list's length to the bytes that
/// are left, but would believe a map's, and a damaged one would reserve megabytes for large values.
pub(crate) fn bounded_map<'de, D, V>(from: D) -> Result<HashMap<ObjectId, V>, D::Error>
where
    D: Deserializer<'de>,
    V: Deserialize<'de>,
{
    Vec::<(ObjectId, V)>::deserialize(from).map(HashMap::from_iter)
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= FEW_BYTES {
            return bytes.iter().try_for_each(|&byte| self.try_push(byte));
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
