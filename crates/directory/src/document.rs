//! How the directory writes things down: JSON, which an operator can read, under a format number
//! and a checksum. Most flipped bits leave JSON well formed, so only the checksum can tell.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;

use crate::Error;

/// Rises with any change that an older release would misread. A server waits for its cluster by this
/// number (`upgrade.rs`), so it must also rise whenever the data folder's or the links' format does.
pub(crate) const FORMAT: Format = Format(9);
/// That of the embedded store's own file and requests, which hold other documents as plain text. It
/// stays behind, so that a server of a newer release can ask the store whether it is accepted.
pub(crate) const STORE_FORMAT: Format = Format(4);
/// It had no checksum.
const OLDEST_FORMAT: Format = Format(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Format(pub u32);

#[derive(Serialize, Deserialize)]
struct Document<'a> {
    format: Format,
    /// The CRC-32 of the body's text, and from format 3 on of the format's number too.
    checksum: Option<u32>,
    #[serde(borrow)]
    body: &'a RawValue,
}

pub(crate) fn encode(body: &impl Serialize) -> String {
    encode_in(FORMAT, body)
}

pub(crate) fn encode_in(format: Format, body: &impl Serialize) -> String {
    let body = &serde_json::value::to_raw_value(body).expect("all keys are plain");
    let document = Document { format, checksum: checksum(format, body), body };
    serde_json::to_string(&document).expect("it is JSON already")
}

/// Reads what [`encode`] wrote. `what` names it in an error.
pub(crate) fn decode<T: DeserializeOwned>(what: &str, text: &str) -> Result<T, Error> {
    decode_with_format(what, text).map(|(body, _)| body)
}

pub(crate) fn decode_with_format<T: DeserializeOwned>(
    what: &str,
    text: &str,
) -> Result<(T, Format), Error> {
    let damaged = |problem: String| Error::Damaged { what: what.to_owned(), problem };
    let Document { format, checksum: written, body } =
        serde_json::from_str(text).map_err(|bad| damaged(bad.to_string()))?;
    if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
        let (what, found, known) = (what.to_owned(), format.0, FORMAT.0);
        return Err(Error::UnknownFormat { what, found, known });
    }
    if written != checksum(format, body) {
        return Err(damaged("its checksum is wrong".to_owned()));
    }
    Ok((serde_json::from_str(body.get()).map_err(|bad| damaged(bad.to_string()))?, format))
}

fn checksum(format: Format, body: &RawValue) -> Option<u32> {
    let of_body = || crc32fast::hash(body.get().as_bytes());
    match format {
        OLDEST_FORMAT => None,
        Format(2) => Some(of_body()),
        Format(number) => Some(of_body() ^ number),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Ledger, Report,
        coordinator::tests::{profile, town},
    };

    #[test]
    fn no_flipped_bit_goes_unnoticed() {
        let text = encode(&Ledger::found(7, town(), &[Report::new(profile(0), 0)]));
        assert!(decode::<Ledger>("", &text).is_ok());
        for bit in 0..8 * text.len() {
            let mut bytes = text.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let flipped = String::from_utf8_lossy(&bytes);
            assert!(decode::<Ledger>("", &flipped).is_err(), "{flipped}");
        }
    }
}
