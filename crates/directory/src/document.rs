//! How the directory writes things down: JSON, which an operator can read, under a format number.

use serde::{Deserialize, Serialize, de::DeserializeOwned, de::IgnoredAny};

use crate::Error;

/// Rises with any change that an older release would misread.
const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Document<T> {
    format: u32,
    body: T,
}

pub(crate) fn encode(body: &impl Serialize) -> String {
    serde_json::to_string(&Document { format: FORMAT, body }).expect("all keys are plain")
}

/// Reads what [`encode`] wrote. `what` names it in an error.
pub(crate) fn decode<T: DeserializeOwned>(what: &str, text: &str) -> Result<T, Error> {
    let damaged =
        |bad: serde_json::Error| Error::Damaged { what: what.to_owned(), problem: bad.to_string() };
    match serde_json::from_str::<Document<IgnoredAny>>(text).map_err(damaged)?.format {
        FORMAT => Ok(serde_json::from_str::<Document<T>>(text).map_err(damaged)?.body),
        found => Err(Error::UnknownFormat { what: what.to_owned(), found, known: FORMAT }),
    }
}
