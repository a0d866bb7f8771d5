# L9. A change that was acknowledged just after a forced recovery lost to entries that were never committed

State: fixed.

**How it showed.** An owner that was cut off had four changes to an object in its log, none of them committed. Its successor handed the object to another region. The region was then recovered from the first owner's copy.
Before the census began, a change in the other region was acknowledged, and sent the object towards a border. The census chose the uncommitted copy. Only a test has shown this.

**Cause.** Offers were ranked by the number of their changes, though they came from two different histories.

**Fix.** A record remembers its progress as it came to its region, which no uncommitted change can raise. A recovered region's offer is ranked by that first. An offer from any other region is committed in full.
So a copy that had left the recovered region beats the one that stayed behind, and a copy that had yet to arrive there doesn't.

**Test.** `a_change_that_is_acknowledged_after_a_recovery_beats_entries_that_were_never_committed`, in `region/tests/recovery.rs`.

**Cost.** 8 bytes in each record. A record from an older release gets the number at its next handoff or its region's next collection, which is within a minute.
