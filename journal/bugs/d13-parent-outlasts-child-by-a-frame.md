# D13. A subscriber held a parent from outside its area for one frame too long

State: fixed.

**How it showed.** The checker found an object wrongly in a subscriber's set for under 0.1 ms (`simulate 9190243 --hostile`, and 9192025). The object was outside the area, and was in the set only for what hung from it.
For the time between two frames that were sent together, nothing did. Every state and event was right, and the next frame put the set right.

**Cause.** A child came off that parent, emitted and left. The fix of [W9](w9-lost-events.md) sends the child's state in an extra frame, just ahead of the main one. The parent usually left in that extra frame too.
It didn't if it had an event of its own in the main frame, or if it stayed for another child that entered in the main frame.

**Fix.** The parent leaves in the frame in which its last child comes off, and its own events go in that frame (`let_go`, in `view/src/last_states.rs`). If it is needed again, it enters again.

**Tests.** `nor_is_a_parent_left_without_its_child_if_it_has_emitted_too` and the two after it, in `view/tests/view/events.rs`.

**Cost.** Such a parent's state is sent once more.
