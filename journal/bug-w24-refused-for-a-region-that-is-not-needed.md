# W24. A change can still be refused for a stopped region that doesn't have its object

State: open.

**How it shows.** In `simulate 262006927 --hostile`, a region is stopped for 41 s. Just after it is back, one of its servers is paused, which stops it again, and another server crashes. A writer then connects to a third server.
Its six changes to a crate are refused as `UNAVAILABLE`, though the crate is in the next region, which has not been stopped for 5 s. The changes have no effect, and nothing is lost.

**Cause.** The new gateway begins at the stopped region, which the crate had left a moment before, and then searches. The crate's own region has no owner for 1.3 s. It then has one that doesn't answer the probe, and 2.7 s later has none again.
A refusal is put off only for the elections that were under way when it was first put off (`Detour::awaits_election`), so that [a server which keeps pausing](bug-h24-pausing-server-puts-refusals-off.md) can't put it off for ever. The second election doesn't count.
So the changes are refused about 4.9 s after that region's trouble began, and though it had an owner for part of that time.

The last large sweep showed it once. No fix has been tried. One might count a region as stopped once it has answered nothing for 5 s, whatever owners it has had, and put the refusal off until then.

**Two more refusals that the simulator reports.** In `262006027 --hostile`, and in `263006745 --hostile --links internet`, a vehicle's deletion is refused during a long split.
[That is intended](../docs/attachments.md#changes) while the vehicle doesn't know how a child's excursion has ended.

- In the first, a child reached its new parent on the far side just as the split began. The simulator takes the word of that to have arrived within 10 s, so this looks like its own mistake.
- In the second, the region answered that a child was overdue. We have not found out which, nor whether its news needed the stopped region.

**Tests.** `no_change_is_refused_for_a_region_that_its_object_has_left` and `no_deletion_is_refused_for_a_child_whose_news_needs_no_stopped_region`, in `proof/simulator/tests/seeds.rs`, are expected to fail.
