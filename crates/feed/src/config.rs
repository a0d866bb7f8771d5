//! A publisher's settings.

/// How a publisher spreads its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// How much new ground a mirror takes in one step. The default is about 4,000 objects.
    pub slice_bytes: usize,
    /// Objects that move before their slice comes are told at once, with up to this much data between two slices.
    pub early_bytes: usize,
    /// To how many servers one entry's changes are written. Those pass them on to the rest. In a
    /// city, the default lets a server write to all of its neighbours itself.
    pub fan_out: usize,
    /// A smaller delivery is always written to its own server, since passing it on costs as much as that.
    pub tree_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { slice_bytes: 256 << 10, early_bytes: 128 << 10, fan_out: 8, tree_bytes: 4 << 10 }
    }
}
