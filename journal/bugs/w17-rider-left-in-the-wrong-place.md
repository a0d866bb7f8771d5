# W17. A rider on another rider's load was left behind in the wrong place

State: fixed.

**How it showed.** In `simulate 52001921 --hostile --links internet`, one player rode on a vehicle, and a second on something that the first carried. The driver took the vehicle to a private layer, so both were
[left behind](../../docs/building/attachments.md#stowaways). The second must be detached where it was, but it was put down higher.

**Cause.** The riders came off from the top down. The first sat below the ground, so it was put on the ground, and took along the second, which still hung from it. The second could get the first's layer in the same way, and not the group's.

**Fix.** The lowest come off first (`Permit::grant` in `region/src/permit.rs`). Entries of older releases are replayed as they were made.

**Tests.** `a_rider_on_what_another_rider_carries_is_left_behind_where_it_was`, in `region/tests/rights.rs`, and that seed.
