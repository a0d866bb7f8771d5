//! The part of an object that seldom changes, and that is passed on whole when it does.

use std::{
    fmt,
    ops::Deref,
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Visitor};
use triomphe::ThinArc;

use crate::{Extras, ObjectId};

/// The most opaque data that one object may carry.
pub const MAX_DATA_BYTES: usize = 1024;

/// Bytes that mean something only to the game. It is one pointer, and cheap to clone.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Blob(ThinArc<(), u8>);

impl Blob {
    /// Where it is kept, for a prefetch. Even its length is there, so to borrow it would wait.
    #[inline]
    pub fn address(&self) -> *const u8 {
        self.0.heap_ptr().cast()
    }
}

impl Default for Blob {
    fn default() -> Self {
        Self::from(&[][..])
    }
}

impl From<&[u8]> for Blob {
    fn from(bytes: &[u8]) -> Self {
        Self(ThinArc::from_header_and_slice((), bytes))
    }
}

impl Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0.slice
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(BlobVisitor)
    }
}

struct BlobVisitor;

impl Visitor<'_> for BlobVisitor {
    type Value = Blob;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Blob, E> {
        Ok(bytes.into())
    }
}

/// An object's opaque bytes, and its [`Extras`] if it has any. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Data {
    bytes: Blob,
    #[serde(deserialize_with = "deserialize_shared")]
    extras: Option<Arc<Extras>>,
}

impl Data {
    /// The opaque bytes.
    #[inline]
    pub fn bytes(&self) -> &Blob {
        &self.bytes
    }

    /// Replaces the opaque bytes, and keeps the extras.
    pub fn set_bytes(&mut self, bytes: Blob) {
        self.bytes = bytes;
    }

    /// Its extras. For most objects this reads nothing that isn't in the cache.
    #[inline]
    pub fn extras(&self) -> &Extras {
        self.extras.as_deref().unwrap_or(const { &Extras::NONE })
    }

    /// The object that its object hangs from.
    #[inline]
    pub fn parent(&self) -> Option<ObjectId> {
        self.extras.as_ref()?.parent
    }

    /// About what its bytes, its properties and its outfit take on the wire.
    pub fn size_bytes(&self) -> usize {
        let Extras { properties, outfit, .. } = self.extras();
        self.bytes().len() + properties.bytes() + 4 * properties.iter().len() + outfit.size_bytes()
    }

    /// The same, but for an object that hangs from `parent`.
    pub fn with_parent(mut self, parent: Option<ObjectId>) -> Self {
        self.edit_extras(|extras| extras.parent = parent);
        self
    }

    /// The same bytes with other extras.
    pub fn with_extras(self, extras: Extras) -> Self {
        Self { extras: share(extras), ..self }
    }

    /// Alters its own copy of the extras.
    pub fn edit_extras<T>(&mut self, edit: impl FnOnce(&mut Extras) -> T) -> T {
        let mut extras = self.extras().clone();
        let result = edit(&mut extras);
        self.extras = share(extras);
        result
    }

    /// Whether an object may carry it.
    pub fn fits(&self) -> bool {
        self.len() <= MAX_DATA_BYTES && self.extras().validate().is_ok()
    }
}

/// Most avatars have no other extras. They share one copy, which is therefore always in the cache.
fn share(extras: Extras) -> Option<Arc<Extras>> {
    static AVATARS: LazyLock<[Arc<Extras>; 2]> = LazyLock::new(|| {
        [false, true]
            .map(|it| Arc::new(Extras { is_avatar: true, acknowledges_moves: it, ..Extras::NONE }))
    });
    let avatar = &AVATARS[usize::from(extras.acknowledges_moves)];
    match extras {
        _ if extras == Extras::NONE => None,
        _ if extras == **avatar => Some(avatar.clone()),
        _ => Some(Arc::new(extras)),
    }
}

fn deserialize_shared<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Arc<Extras>>, D::Error> {
    Ok(Option::deserialize(from)?.and_then(share))
}

impl From<Blob> for Data {
    fn from(bytes: Blob) -> Self {
        Self { bytes, extras: None }
    }
}

impl From<&[u8]> for Data {
    fn from(bytes: &[u8]) -> Self {
        Blob::from(bytes).into()
    }
}

impl Deref for Data {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}
