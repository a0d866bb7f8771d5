//! What a region's log and its state both know of its forced recoveries.

/// These bits of a lineage count the recoveries that may have lost committed entries, and wrap around.
///
/// One bit would not do, since a safe recovery may follow such a one before the state has heard of it.
pub const LOSSES_IN_LINEAGE: u64 = 0b111;
