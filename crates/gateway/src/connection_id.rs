//! Who is waiting for an answer.

use serde::{Deserialize, Serialize};

/// Names one client's connection to one server. No later one there has the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId {
    index: u32,
    generation: u32,
}

impl ConnectionId {
    /// Stands for the server itself, which reads objects by id for its views. No client has index 0.
    pub const SERVER: Self = Self::new(0, 0);

    /// The connection that has `index`, and is told from others that have had it by `generation`.
    pub const fn new(index: u32, generation: u32) -> Self {
        Self { index, generation }
    }

    /// A small number that no other open connection has.
    pub fn index(self) -> usize {
        self.index as usize
    }
}
