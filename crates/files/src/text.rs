//! Text as editors and shells save it.

use std::borrow::Cow;

/// The text in a file of UTF-8, or of UTF-16 with a byte order mark, without any such mark.
pub fn text_of(file: &[u8]) -> Option<Cow<'_, str>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(file);
    (!is_malformed).then_some(text)
}
