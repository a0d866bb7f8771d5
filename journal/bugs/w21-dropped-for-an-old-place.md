# W21. A child was dropped for where its new parent had once been

State: fixed.

**How it showed.** In `simulate 260001841 --hostile`, a crate left a viewer's set as a stopped region came back, and entered again 0.6 s later. The viewer held the crate on its first vehicle. It also held the second, which was near.

**Cause.** The first vehicle's news of the crate had the second as it was when the crate came, which was out of sight. The view dropped the crate for that. But [a leave must be judged](../../docs/building/attachments.md#who-sees-what) by ancestors that are no older than those held.

**Fix.** Such news drops no child that is in sight by the later states that the client has of its new ancestors (`place_by_held_ancestors`, in `view/src/admission/former_parents.rs`). The child is moved to its new parent instead.

**Test.** `a_child_is_not_dropped_for_where_its_new_parent_was_before_the_version_that_is_held`, in `view/tests/view/late_children.rs`. The seed had taken another course by the time of the fix.

**What it leaves.** A child that is out of sight by both the old and the held states is still dropped, though it may have left that parent in between. It was then truly out of sight after the version that the client held.
Keeping it would keep its first parent too, which may be deleted ([W3](w3-deleted-parent-stays.md)).
