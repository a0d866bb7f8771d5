# D20. A vehicle's moves wait behind a deletion that is refused for its cargo

State: fixed. [Such a change is no longer refused](../parents-and-children.md). It waits only for the usual 3 s, and so do the moves behind it.

**How it shows.** A crate sets out from a bus for a region that is just stopping. The bus's writer then deletes the bus or changes its layer, and goes on moving it. That change [needs the crate's region](w3-deleted-parent-stays.md#a-child-that-is-in-doubt), and is refused.
On real processes the refusal came 6.5 to 7.7 s after a split began, and the moves were made only then. So a bus in a running region stood still for up to 5.8 s, and until after the 5 s that a fault excuses.

**Cause.** Three promises meet here. A writer's changes to one object are made in order, so the moves can't go first. A change is refused only once its region has had no majority for 5 s. And the moves are due 5 s after the fault.
So the refusal must come at that very moment. But a gateway counts the 5 s from when it has known of no owner, and an owner that has lost its majority claims its region for about 1.6 s more.

**What has been done.** The bus's region used to wait until 7 s after the crate had set out, whatever the gateway knew. [It no longer does](w24-refused-for-a-region-that-is-not-needed.md#a-deletion-was-given-up-if-any-region-had-stopped). The figures above are from after that.

**Why it stayed open.** A gateway could count from the last time at which the owner was known to have a majority. That would bring every refusal for a stopped region forward, and one that came too early would be a wrong answer.
Nor would it help if the regions that the crate might be in are still electing owners.

**Test.** `and_its_moves_behind_such_a_change_are_made_before_the_fault_is_five_seconds_old`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`.
