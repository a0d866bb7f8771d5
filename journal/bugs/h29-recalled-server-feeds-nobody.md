# H29. A server that had been slow for a moment fed no new mirror for 10 s

State: fixed.

**How it showed.** In `simulate 5400020612 --hostile --links internet`, three regions stood still for some viewers for 8 s after a server's restart, and their events were lost. Five more seeds were late by seconds, each until about 10 s after some disk had been slow.

**Cause.** A server that is found slow [gives its regions away](../slow-machines.md), and for 10 s takes no new subscriptions to them. But it is called back at once if most of its peers become slow too.
It then owned its regions again, and still ignored every mirror that had to subscribe, or to change its interest.

**Fix.** It ignores subscriptions only while it still counts as slow (`is_giving_regions_away`, in `host/src/host.rs`).

**Tests.** `a_server_that_was_slow_for_a_moment_feeds_every_mirror_once_it_has_its_regions_back`, in `proof/simulator/src/simulation/stories/slow_disks.rs`, paused for 8 s before the fix. That seed is a test too.

**Cost.** A server that is called back into an overload may have snapshots to send sooner.
