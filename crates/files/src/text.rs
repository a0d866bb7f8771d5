//! Text as editors and shells save it.

use std::{borrow::Cow, fs, io, path::Path};

/// The text in a file of UTF-8, or of UTF-16 with a byte order mark, without any such mark.
pub fn text_of(file: &[u8]) -> Option<Cow<'_, str>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(file);
    (!is_malformed).then_some(text)
}

/// Reads such a file as plain UTF-8, and any other as it is.
pub fn read_as_utf8(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    Ok(text_of(&bytes).map(|text| text.into_owned().into_bytes()).unwrap_or(bytes))
}
