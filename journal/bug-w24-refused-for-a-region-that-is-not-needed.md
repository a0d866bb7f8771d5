# W24. A change can be refused for a stopped region that it doesn't need

State: partly fixed.

**How it showed.** In `simulate 262006927 --hostile`, a region was stopped for 41 s. Just after it was back, one of its servers was paused, which stopped it again, and another server crashed.
Six changes to a crate were refused as `UNAVAILABLE`, though the crate was in the next region, which had not been stopped for 5 s. The changes had no effect, and nothing was lost.

**Cause.** The crate's own region had no owner for 1.3 s. It then had one that never answered, and 2.7 s later had none again. A refusal was put off only for the elections that were under way when it was first put off,
so that [a server which keeps pausing](bug-h24-pausing-server-puts-refusals-off.md) can't put it off for ever. The second election didn't count.

**Fix.** An election that begins up to 5 s later counts too, if it is in the region where the object was last known to be (`Detour::awaits_election`). Our first fix counted those of every region that had never answered the search, and brought H24 back.

**Cost.** Where faults overlap, such a refusal can come up to 5 s later.

**What is open.** In `262006027 --hostile`, and in `263006745 --hostile --links internet`, a vehicle's deletion is refused during a long split.
[That is intended](../docs/attachments.md#changes) while the vehicle doesn't know how a child's excursion has ended.

- In the first, a child reached its new parent on the far side just as the split began. The simulator takes the word of that to have arrived within 10 s, so this looks like its own mistake.
- In the second, the region answered that a child was overdue. We have not found out which, nor whether its news needed the stopped region.

No fix has been tried for those two. The gateway gives such a deletion up if *any* region has stopped, since it isn't told which one has the child.

**Tests.** `no_change_is_refused_for_a_region_that_its_object_has_left`, in `proof/simulator/tests/seeds.rs`, and one beside the fix. `no_deletion_is_refused_for_a_child_whose_news_needs_no_stopped_region`, in `seeds.rs`, is expected to fail.
