//! Layers, which hide objects from the viewers that have not been granted them.

use serde::{Deserialize, Serialize};

use crate::{Refusal, number};

/// The most layers that one viewer may see, besides the public one.
pub const MAX_LAYERS: usize = 64;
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

/// A few layers, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Layer>")]
pub struct Layers(Vec<Layer>);

impl Layers {
    /// The empty set.
    pub const NONE: Self = Self(Vec::new());

    /// Whether `layer` is one of them.
    #[inline]
    pub fn contains(&self, layer: Layer) -> bool {
        self.0.binary_search(&layer).is_ok()
    }

    /// Whether a viewer that has been granted them may see `layer`.
    #[inline]
    pub fn allow(&self, layer: Layer) -> bool {
        layer == Layer::PUBLIC || self.contains(layer)
    }

    /// Adds `layer`, or takes it out.
    pub fn set(&mut self, layer: Layer, is_member: bool) {
        match (self.0.binary_search(&layer), is_member) {
            (Err(at), true) => self.0.insert(at, layer),
            (Ok(at), false) => _ = self.0.remove(at),
            _ => {}
        }
    }

    /// The layers.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Layer> {
        self.0.iter().copied()
    }

    /// Whether there are none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks that all are private, and that there are no more than `most`.
    pub fn validate(&self, most: usize) -> Result<(), Refusal> {
        if !self.iter().all(Layer::is_private) {
            Err(Refusal::BadLayer)
        } else if self.0.len() > most {
            Err(Refusal::TooManyLayers)
        } else {
            Ok(())
        }
    }
}

impl From<Vec<Layer>> for Layers {
    fn from(mut layers: Vec<Layer>) -> Self {
        layers.sort_unstable();
        layers.dedup();
        Self(layers)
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
}

impl Access {
    /// The layer that it is about.
    pub fn layer(self) -> Layer {
        let (Self::Grant(layer) | Self::Revoke(layer) | Self::Withdraw(layer)) = self;
        layer
    }
}
