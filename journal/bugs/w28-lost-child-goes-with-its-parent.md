# W28. A child that a snapshot lacked was carried off with its former parent

State: fixed.

**How it showed.** In `simulate 5400039103 --hostile`, a crate left a viewer's set for 80 ms, though it had stayed in sight. The viewer's mirror had missed part of a feed.
In that time the crate went to another parent, and its first vehicle then drove out of sight and across a border.

**Cause.** The feed began again with a snapshot, which had the vehicle on its way out, and lacked the crate. At its next step a view finds the children that a parent has left behind, by their having another region than that parent.
But by then the end of the snapshot had taken the crate's region away, and the vehicle had none either. So the two seemed to be travelling together.

**Fix.** The view notes that a child was left behind before it takes the child's region away (`orphan`, in `view/src/view.rs`). The child then stays as it was until there is news of it.

**Tests.** `nor_one_that_its_region_has_lost_just_after_its_parent_left`, in `view/tests/view/late_children.rs`, and that seed. Both failed before the fix.

**Cost.** None was measured.
