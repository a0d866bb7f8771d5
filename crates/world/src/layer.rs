//! Layers, which hide objects from the viewers that have not been granted them.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};
use triomphe::ThinArc;

use crate::{Refusal, number};

/// The most layers that a login and grants may give one viewer, besides the public one.
pub const MAX_LAYERS: usize = 64;
/// The most that it may see: a [pin](Access::Pin) is never refused for want of room.
pub const MAX_SEEN_LAYERS: usize = MAX_LAYERS + 1;
/// The most revocations that are saved for one avatar.
pub const MAX_REVOCATIONS: usize = 256;

number! {
    /// Every object is on one, and is seen only by viewers that may see it.
    Layer(u32)
}

impl Layer {
    /// Everyone may see it.
    pub const PUBLIC: Self = Self(0);
    /// Nobody may see it. An avatar that logs in on it is a camera.
    pub const CAMERA: Self = Self(u32::MAX);

    /// Whether it can be granted and revoked.
    pub fn is_private(self) -> bool {
        self != Self::PUBLIC && self != Self::CAMERA
    }
}

/// A few layers, in rising order. It is one pointer, and cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Vec<Layer>")]
pub struct Layers(Option<ThinArc<(), Layer>>);

impl Layers {
    /// The empty set.
    pub const NONE: Self = Self(None);

    /// Whether `layer` is one of them.
    #[inline]
    pub fn contains(&self, layer: Layer) -> bool {
        self.as_slice().binary_search(&layer).is_ok()
    }

    /// Whether a viewer that has been granted them may see `layer`.
    #[inline]
    pub fn allow(&self, layer: Layer) -> bool {
        layer == Layer::PUBLIC || self.contains(layer)
    }

    /// Adds `layer`, or takes it out.
    pub fn set(&mut self, layer: Layer, is_member: bool) {
        *self = self.iter().filter(|&it| it != layer).chain(is_member.then_some(layer)).collect();
    }

    /// The layers.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Layer> {
        self.as_slice().iter().copied()
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Checks that all are private, and that there are no more than `most`.
    pub fn validate(&self, most: usize) -> Result<(), Refusal> {
        if !self.iter().all(Layer::is_private) {
            Err(Refusal::BadLayer)
        } else if self.iter().len() > most {
            Err(Refusal::TooManyLayers)
        } else {
            Ok(())
        }
    }

    #[inline]
    fn as_slice(&self) -> &[Layer] {
        self.0.as_ref().map_or(&[], |layers| &layers.slice)
    }
}

impl fmt::Debug for Layers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Layers").field(&self.as_slice()).finish()
    }
}

impl Serialize for Layers {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.as_slice().serialize(to)
    }
}

impl From<Vec<Layer>> for Layers {
    fn from(mut layers: Vec<Layer>) -> Self {
        layers.sort_unstable();
        layers.dedup();
        Self((!layers.is_empty()).then(|| ThinArc::from_header_and_slice((), &layers)))
    }
}

impl FromIterator<Layer> for Layers {
    fn from_iter<I: IntoIterator<Item = Layer>>(layers: I) -> Self {
        Vec::from_iter(layers).into()
    }
}

/// A service's change to the layers that one viewer may see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Access {
    /// The viewer sees the layer until its next login. This cancels a revocation.
    Grant(Layer),
    /// The viewer doesn't see the layer, now or after any login, whatever its token says.
    Revoke(Layer),
    /// The viewer doesn't see the layer until its next login, when its token decides. This cancels
    /// a revocation, and leaves nothing saved.
    Withdraw(Layer),
    /// The avatar is put on the layer and sees it, now and after any login, and its player creates things there.
    /// This withdraws the layer of any earlier pin. A pin to the public layer is none.
    Pin(Layer),
}

impl Access {
    /// The layer that it is about.
    pub fn layer(self) -> Layer {
        let (Self::Grant(layer) | Self::Revoke(layer) | Self::Withdraw(layer) | Self::Pin(layer)) =
            self;
        layer
    }
}
