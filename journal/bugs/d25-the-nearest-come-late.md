# D25. The nearest objects come late after a teleport, and at a spawn point

**State:** fixed, but for the cases at the end.

**Found by** a model tester of viewers' sets, on real processes.

**How it showed.** With no fault. Now and then the first frame after a teleport lacked objects within 5 m. And with less detail, none of 80 figures on one spot was updated promptly.

**Cause.** A new view wrote its first frame as soon as it had the avatar, while the client's floor still held back an idle region's other objects. And if too many objects tied for the last places among the nearest, the ranking took none of them.

**Fix.** The ranking fills its places from the tie, in the order of slots. The first frame after a teleport waits until every region that has anything in the mirror has passed the floor, and every handoff from before the floor has been heard to end, for five steps at most.
An object in mid-handoff has no region to vouch for it, so the floor holds it back until its new region tells of it.

**Tests.** `the_first_frame_after_a_teleport_has_what_stands_beside_the_avatar`, in `proof/simulator/src/simulation/stories/views.rs`. Its first draft passed without the fix: it took slower disks, and a service to do the teleporting, to open the gap.
`the_first_frame_after_a_teleport_has_what_is_crossing_a_border_beside_the_avatar` is beside it.
`some_fifty_are_the_nearest_even_if_hundreds_stand_on_one_spot`, in `crates/view/tests/view/rationing.rs`.

**What failed.** We had the first frame after a teleport wait until the regions within 32 m had passed the floor, for three steps at most (dfcac2fb). The first test then passed, but the reference concert missed a deadline at the edge of sight. We didn't trace that miss, and undid the wait. With the present wait that story passes, which doesn't show that the miss had another cause.

**Cost.** The old set goes up to one commit later.

**What is left.** The first frame can still lack an object whose region or handoff takes over 100 ms to commit. A view that chases an avatar doesn't wait.
