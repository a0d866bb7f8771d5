//! The layers that a cell's candidates are on.

use meridian_world::Layer;

use crate::Mask;

/// The layers of one cell's candidates. It is empty while all are public.
#[derive(Debug, Default)]
pub(crate) struct SlotLayers {
    private: Mask,
    /// By slot, as far as the last private one.
    layers: Vec<Layer>,
}

impl SlotLayers {
    #[inline]
    pub fn set(&mut self, slot: usize, layer: Layer) {
        if layer == Layer::PUBLIC {
            return self.private.remove(slot);
        }
        self.private.insert(slot);
        self.layers.resize(self.layers.len().max(slot + 1), Layer::PUBLIC);
        self.layers[slot] = layer;
    }

    pub fn private(&self) -> &Mask {
        &self.private
    }

    /// The layer of a slot that is private.
    pub fn of(&self, slot: usize) -> Layer {
        self.layers[slot]
    }
}
