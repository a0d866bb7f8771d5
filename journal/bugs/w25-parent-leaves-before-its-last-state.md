# W25. A parent left a subscriber's set too early, and came back

State: fixed.

**How it showed.** `simulate 7 --tumble` has no fault. A subscriber saw an object leave while it was inside the area, and then enter again in a state from before it had really left.

**Cause.** [The fix of D13](d13-parent-outlasts-child-by-a-frame.md) lets a parent go in the extra frame in which its last child comes off, unless the parent is in the area. That was judged by the parent's newest state.
But a later extra frame can need an earlier state of that parent, for an event. If that state is inside the area, then the leave had no cause yet.

**Fix.** A parent stays if any state that has yet to be shown has it inside the area (`let_go`, in `view/src/last_states.rs`). That replaces a narrower rule, which only covered parents that had been deleted.

**Tests.** `but_a_parent_stays_if_it_has_yet_to_be_shown_inside_the_area`, in `view/tests/view/events.rs`, and the seed. The first 5,000 seeds with `--tumble` now give no wrong answer.
Fourteen of them miss a deadline, as they did before. They ask for up to twelve changes of parent of one object in a burst, which [can't all be in time](queue-of-attachments.md). We didn't trace each.

**Cost.** None.
