//! A server's message: a notice, and then perhaps a frame.

use prost::Message;

use crate::wire::Notice;

/// Bytes that are not what the protocol says, with what is wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub String);

impl From<prost::DecodeError> for Malformed {
    fn from(error: prost::DecodeError) -> Self {
        Self(error.to_string())
    }
}

impl From<&str> for Malformed {
    fn from(problem: &str) -> Self {
        Self(problem.to_owned())
    }
}

/// Appends `notice` as the start of a server's message. A frame may be appended after it.
pub fn join_notice(notice: &Notice, message: &mut Vec<u8>) {
    notice.encode_length_delimited(message).expect("a Vec has room for anything");
}

/// Splits a server's message into its notice and its frame, which is empty if there is none.
pub fn split_message(mut message: &[u8]) -> Result<(Notice, &[u8]), Malformed> {
    let notice = Notice::decode_length_delimited(&mut message)?;
    Ok((notice, message))
}
