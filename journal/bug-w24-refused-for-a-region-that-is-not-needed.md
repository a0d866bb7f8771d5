# W24. A change can still be refused for a stopped region that doesn't have its object

State: open.

**How it shows.** In `simulate 262006927 --hostile`, a region is stopped for 41 s. Just after it is back, one of its servers is paused, which stops it again, and another server crashes. A writer then connects to a third server.
Its six changes to a crate are refused as `UNAVAILABLE` 5 s later, though the crate is in the next region, which has not been stopped for that long. The changes have no effect, and nothing is lost.

**What is known of the cause.** The new gateway looks for the crate in the stopped region, which the crate had left a moment before. No other region's answer to those changes reaches it, and it refuses them once that region counts as stopped (`Gateway::hold`).
The crate's region commits entries meanwhile, with gaps. So this is a sibling of [W4](bug-w4-stale-route-refuses-healthy-object.md) and [W16](bug-w16-short-silence-counts-as-a-stop.md), but we have not found out why the search misses.
The last large sweep showed it once. No fix has been tried.

**Two more refusals that the simulator reports.** In `262006027 --hostile`, and in `263006745 --hostile --links internet`, a vehicle's deletion is refused during a long split.
[That is intended](../docs/attachments.md#changes) while the vehicle doesn't know how a child's excursion has ended.

- In the first, a child reached its new parent on the far side just as the split began. The simulator takes the word of that to have arrived within 10 s, so this looks like its own mistake.
- In the second, the region answered that a child was overdue. We have not found out which, nor whether its news needed the stopped region.

**Tests.** `no_change_is_refused_for_a_region_that_its_object_has_left` and `no_deletion_is_refused_for_a_child_whose_news_needs_no_stopped_region`, in `proof/simulator/tests/seeds.rs`, are expected to fail.
