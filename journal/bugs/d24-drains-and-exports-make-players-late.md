# D24. Drains and exports make players late

**State:** partly fixed for drains, and [fixed for exports](#exports).

**Found by** model testers, with benchmarks and recorded runs on real processes.

**How it showed.** Draining two servers of five [missed 26,190 deadlines](../check-of-0.2.md) of players 80 ms away. An export pauses every owner, [for up to 2 s](../breaking-logs-upgrades-and-exports.md) if one server is uneven.

**Cause.** A drain's work came all at once. In a simulated city, the servers that stayed mirrored their new regions within 200 ms, and were sent most of the views in the next 200. Their steps then took up to 80 ms.
Where work takes no time, 200 seeds with two drains and `--links 80` missed nothing, half of them with `--hostile`. So we found no wait that is to blame.
On real processes, the misses fall in the second in which some 40 copies and 16 leads move, and their number follows how busy the machine is: from 66 to 97,000 in a run.

**Fix.** A server takes over the regions of one that still serves them well in up to eight shares, now half a second apart and not a tenth (`balancer/src/assignment.rs`). Those of a server that is slow or behind go as fast as before.
Distant viewers also have [a step to spare](d30-no-time-to-spare.md), and [one wait in a drain](d31-refusal-waits-for-other-ground.md) is gone.

**Tests.** `regions_are_taken_over_at_leisure_unless_their_server_is_slow`, in `balancer/src/balancer/tests.rs`. The story in `drains.rs` is still expected to fail. Its eight cities missed 108 deadlines in six before the fix, and miss 9 in three.

**Cost.** The views of a drain, a restart or a new server take up to 4 s to move, and not 0.8. In one run on real processes, a drain of two servers took 9.3 s, against 3 to 4 s before. We have not traced all of that rise.
That run was on a quieter machine than those before the fix. Through the drain, a restart and an export, it had no `late`, `leaked` or `stale`.

**What failed.** Each row is the same 17 simulated cities, with two drains.

| rule | cities that miss | stale states |
| --- | --- | --- |
| none | 15 | 675 |
| hosts hurry for 30 ms after a change of owner, and not 150 | 14 | 860 |
| copies and leads move at a third of the pace | 14 | 883 |
| shares of regions are 300 ms apart | 11 | 230 |
| all three, with shares 600 ms apart | 7 | 115 |

On 19 fresh cities, shares 500 ms apart took those that miss from 13 to 7, and the stale states from 1,848 to 1,300.

**With invitations and [seats](../one-measure-of-capacity.md)** the story misses 2 to 6 deadlines in one or two cities, by the build, where it had missed 15 in three. Those are 2 to 17 ms late, and come 0.6 to 1.6 s after the two servers return.
In the city that we traced no server's load was over 45 then, and the two were still taking their copies and leads back. So what is left there is no want of capacity.

**What is left.** One region's views still arrive together, and so do new copies. Once on real processes an attachment took 1.5 s, just as its service moved. That is `HANDOFF_PATIENCE`, but no seed showed it.
On an even cluster, one run's export was followed by misses of up to 16 ms.

## Exports

**Cause.** All owners shared one margin, and paused together. So each waited for the latest, and the margin doubled until it covered that one.

**Fix.** The pauses need only overlap. Each owner now has its own margin, from how unevenly it answers, and those with larger margins are paused first. The others are told only once those have answered (`host/src/cuts/coordinator.rs`).
If the coordinator is itself the late one, all others seem late to it. It then leaves the cut to a deputy.

**Test.** `no_owner_waits_for_one_that_keeps_answering_late_even_if_that_is_the_coordinator`, in `host/src/cuts/tests.rs`. With up to 700 ms of jitter on one server's links, no other pauses for more than 42 ms.

**Cost.** The late server's own regions still pause for one of its round trips, and [something must wait](../one-instant.md#options). A deputy adds about five round trips to the export. Links have two new orders.
