# W27. A passenger was forbidden to board a crate on its own vehicle

State: fixed.

**How it showed.** In `simulate 5400018894 --hostile`, and first in an early version of [the busy docks](../hostile-simulation.md#busy-docks), a passenger's attachment was refused as `FORBIDDEN` without cause.
In the run that we traced, its new parent was a crate on the same vehicle. The crate had set out for a parent in a region with slow disks, and came back seven seconds later.

**Cause.** [A passenger may not go straight to another region](../../docs/building/attachments.md#attaching), but may change seats within its group. The region waited 3 s for the crate, and then took it to be gone.

**Fix.** The change is put off like any other whose outcome depends on an absent child (`serve`, in `region/src/attaching.rs`). It is judged once the crate's fate is known, or refused as `UNAVAILABLE` if the crate is in a stopped region.
Entries in formats before 7 are replayed by the old rule.

**Test.** `nor_is_that_forbidden_because_the_crate_is_overdue`, in `region/tests/excursions.rs`, failed before the fix. The run that showed the bug passes with it.

**Cost.** The passenger's later changes to its avatar wait up to 4 s longer behind such an attachment.
