//! What a region's log and its state both know of its forced recoveries.

/// These bits of a lineage change with each recovery that may have lost committed entries. They are 0 only before the first.
///
/// One bit would not do, since a safe recovery may follow such a one before the state has heard of it.
pub const LOSSES_IN_LINEAGE: u64 = 0b111;

/// Those bits for the lineage that follows this one.
pub fn losses_after(lineage: u64, is_lossy: bool) -> u64 {
    let losses = lineage & LOSSES_IN_LINEAGE;
    if is_lossy { losses % LOSSES_IN_LINEAGE + 1 } else { losses }
}
