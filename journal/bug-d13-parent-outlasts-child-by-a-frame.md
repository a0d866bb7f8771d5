# D13. A subscriber can hold a parent from outside its area for one frame too long

State: open.

**How it shows.** The checker finds an object wrongly in a subscriber's set for under 0.1 ms (`simulate 9190243 --hostile`, and 9192025). The object is outside the area, and is in the set only for what hangs from it.
For the time between two frames that are sent together, nothing does. Every state and event is right, and the next frame puts the set right.

**Cause.** A child comes off that parent, emits and leaves. The fix of [W9](bug-w9-lost-events.md) sends the child's state in an extra frame, just ahead of the main one. The parent usually leaves in that extra frame too.
It can't if it has an event of its own in the main frame, or if it stays for another child that enters in the main frame.

**Why it isn't fixed.** It was found late, and no fix has been built. Leaving out the child's state or its event would be worse. The likely fix is to let the parent leave in the extra frame all the same: with its own events there, and entering again in the main frame if it must.

**Test.** `nor_is_a_parent_left_without_its_child_if_it_has_emitted_too`, in `view/tests/view/events.rs`, is expected to fail.
