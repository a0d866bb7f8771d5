# D17. Ancestors from outside a subscriber's area stayed for one frame too long

State: fixed. In [the last case](#the-last-case) the subscriber no longer gets the event.

**How it showed.** The seeds 618, 1360, 2155 and 2921 with `--tumble` had an object wrongly in a subscriber's set for a microsecond. Those four were the checker's mistake, but reading the code for them showed a real case.

**The real case.** An ancestor from outside the area is shown in an extra frame, for an event of its own. In the same frame a child comes off, three levels below. The objects between them were then kept for what the frame showed, though nothing in the area hung from them any more.
The next frame put the set right. This is [D13](d13-parent-outlasts-child-by-a-frame.md) again, whose fix began a new frame only if the child's own parent had been shown.

**Fix.** A new frame begins if any of the child's former ancestors has been shown in the present one (`send_line`, in `view/src/last_states.rs`).

**The checker's mistake.** Frames that were read together had the same time. A parent that left, entered and left again among them seemed to be held for a moment after its child. For the same reason the checker overlooked a parent that was really left alone between two such frames.
It now counts them as a microsecond apart.

**Tests.** `nor_are_its_ancestors_if_the_highest_has_just_been_shown_for_its_own_event`, in `view/tests/view/events.rs`, and `a_parent_that_is_out_of_sight_is_judged_after_each_of_several_frames_that_are_read_together`, in the checker's `groups.rs`.

**Cost.** One more extra frame in that case.

## The last case

An object from outside the area can be hung on one of its own former descendants, the one that was inside, and emit just then. If it has another child, then both stay for one frame more, which is sent together with the next. Four of 8,000 seeds with `--tumble` do that, such as 5529 and 6409.

Three promises conflict there. The subscriber gets the event, since the emitter's group was in reach. It gets the emitter's state first, in a frame before the one in which that leaves. And a state from outside the area is sent only while something in the set hangs from it.
So the child must stay for that frame, though it is outside the area too. At first we kept the event, though not if the emitter had no other child.

**Fix.** The first promise was wrong. As it emitted, the object was outside the area and carried nothing inside it, so it was no longer the subscriber's. Its state is now shown only if something would still hang from it that is in the set
for its own sake (`keeps_a_reason`, in `view/src/last_states.rs`). Otherwise the event is not sent, whether or not there is another child. [Sending the state inside the event](../parents-and-children.md#where-the-plan-changed) was ruled out.

**Test.** `nor_is_a_child_of_one_that_emits_just_after_it_has_been_hung_on_its_own_grandchild`, in `events.rs`.
