//! The extension that tells a viewer the threshold and the layers that a frame was made with.

use meridian_world::{Layer, MAX_SEEN_LAYERS, ViewSettings};
use prost::encoding::encode_varint;

use super::bytes::{Problem, Reader};

pub(super) const KIND: u32 = 3;

/// The extension's content.
pub(super) fn encode(settings: &ViewSettings) -> Vec<u8> {
    let threshold = settings.threshold.map(|it| it.to_string()).unwrap_or_default();
    let mut bytes = Vec::new();
    encode_varint(threshold.len() as u64, &mut bytes);
    bytes.extend_from_slice(threshold.as_bytes());
    settings.layers.iter().for_each(|layer| encode_varint(layer.0.into(), &mut bytes));
    bytes
}

pub(super) fn decode(content: &[u8]) -> Result<ViewSettings, Problem> {
    const BAD_THRESHOLD: Problem = "a frame's threshold is no decimal";
    let mut reader = Reader(content);
    let length = reader.varint32()? as usize;
    let text = str::from_utf8(reader.take(length)?).map_err(|_| BAD_THRESHOLD)?;
    let threshold = (length > 0).then(|| text.parse()).transpose().map_err(|_| BAD_THRESHOLD)?;
    let mut layers = Vec::new();
    while !reader.0.is_empty() {
        if layers.len() == MAX_SEEN_LAYERS {
            return Err("a frame names too many layers");
        }
        layers.push(Layer(reader.varint32()?));
    }
    Ok(ViewSettings { threshold, layers: layers.into() })
}
