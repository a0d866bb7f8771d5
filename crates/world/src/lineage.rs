//! What a region's log and its state both know of a forced recovery.

/// This bit is set in the lineage of a forced recovery that may have lost committed entries.
pub const LOSSY_LINEAGE: u64 = 1;
