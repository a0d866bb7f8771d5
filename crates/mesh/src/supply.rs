//! What a server gets of its machine's CPU.

use serde::{Deserialize, Serialize};

use crate::Load;

/// A thread that is behind would use a whole core if it could, and any machine has half of one to give.
const LEAST_MILLICORES: u16 = 500;

/// As of the last half second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supply {
    /// How many thousandths of a core the process uses.
    pub millicores: u16,
    /// The part of the CPU time that its host asks for, and doesn't get.
    pub withheld: Load,
    /// Whether it uses most of the cores that it is meant to have, so that it may be waiting for itself.
    pub is_used_up: bool,
}

impl Supply {
    /// Whether so little comes that a server which is behind can only be so for want of CPU.
    pub fn is_meagre(self) -> bool {
        self.millicores < LEAST_MILLICORES && Self::default().is_quicker_than(self)
    }

    /// Whether work takes a third longer on the `other`'s machine, or more.
    pub(crate) fn is_quicker_than(self, other: Self) -> bool {
        let speed = |it: Self| Load::FULL.0.saturating_sub(it.withheld.0);
        3 * speed(self) >= 4 * speed(other)
    }
}
