//! Postcard, for the places where it is the bottleneck.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The longest varint.
const FEW_BYTES: usize = 10;

/// Appends `value` in postcard's format.
///
/// The library's own writers call `memcpy` for each varint, which costs more than all the rest.
pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("a Vec has room for anything");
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
