# W26. A child was placed on its parent as that was before a gap in the feed

State: fixed.

**How it showed.** In an early version of [the busy docks](../hostile-simulation.md#busy-docks), a crate left a viewer's set though it had stayed in sight. The viewer's mirror had missed three seconds of one region's feed.
In that time a hidden vehicle was deleted and made again in public, the crate was hung on it, and the crate set out for yet another parent.

**Cause.** The feed began again with a snapshot, whose first page lists all that is on its way out. So the mirror heard of the crate before the slice that had the vehicle, and hung the crate on the hidden one.
[The fix of W20](w20-child-overtakes-its-parent.md) took such news from any region in which the child was expected, since that region's feed would have told of the parent first. That isn't so after a gap.
Nor is it if the child was expected there on an earlier trip, and has had another parent since.

**Fix.** A mirror takes a new version of a child that has set out only if its own state of the parent can't be older, or if it has followed the child in that region without a gap (`has_overtaken_its_parent`, in `feed/src/merge.rs`).
It passes over any other such news, as if the feed were late. It takes nothing that it didn't before.

**Tests.** `a_snapshot_does_not_hang_a_child_that_has_set_out_on_a_parent_from_before_the_gap` and the test after it, in `feed/src/tests/mirror.rs`. Both failed before the fix. The run that showed the bug passes with it.

**Cost.** The mirror may keep an earlier state of such a child until its trip ends.
