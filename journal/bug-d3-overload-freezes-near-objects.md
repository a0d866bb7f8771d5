# D3. Overload freezes near objects for over 5 s

State: partly fixed.

**How it shows.** With two very slow servers, near objects have paused for up to 59 s. With every server on an eighth of the CPU that it needs, they have paused for 27 s. The promise is 5 s.

## Two slow servers: much shorter, but not always within 5 s

**The cause.** A region with two slow servers among its three can't commit without one of them, and nothing moved a copy off a slow server. The slow servers were also sent more entries than they could save, so each of their turns took longer than the last.
And a slow leader read its followers' answers too late to trust any of them with the lead.

**The fix.**

- While most of a region's servers say that they are slow, each host puts a healthy server in the place of one, by the usual change of voters (`host/src/stand_ins.rs`). The copy goes back once the slow server has recovered.
- That move needs two commits with a slow voter's help. So for up to 10 s the region takes no other change, and the slow servers are sent no entries that commits can do without (`replication/src/replica/slow_voters.rs`).
- A slow leader hands over to any follower that has all that is committed, prefers one that isn't starved, and tries again at once if that fails.

**The results.** These are 16 simulated cities of four servers, two of which are throttled for 20 s. Each cell counts the cities whose near objects paused for over 5 s.

| share of its usual CPU | before | after |
| --- | --- | --- |
| 5% | 16, all for the whole 20 s | 14, of which 4 for the whole 20 s |
| 10% | 14 | 0 |
| 20% | 2 | 1 |
| 30% | 0, with one at just 5 s | 1 |

On real processes, `bench churn --scale 0.15 --servers 5 --seconds 80 --faults two-slow --seed 15` had near objects up to 48 s behind, trouble for the whole minute, and pauses of up to 14 s. Now there is one pause, at the start.
On a busy machine it lasted 9.4 s in one run and 4.5 s in another, and 4.7 s with seed 16. The first of those runs also missed deadlines 10 s after the end, which we didn't trace.

**What is left.** The handover and the move take about eight of a slow server's turns, and at a twentieth of its CPU a turn takes a second or more. Such a server may not even get to say that it is slow.
With only three failure domains, and no healthy server in either slow one, a copy has nowhere to go. And where the two healthy servers of four are overloaded by all that they take on, the extra copies make that a little worse, as the last row shows.

**The cost.** For those 10 s, a region with one slow voter has only two copies that are up to date.

## All servers slow: open

We suspected that the gateway's repeated batches made the work. They don't, at least in the simulator: with repeats turned off, 14 seeds that fail paused for the same time, to within a second.
In one that we traced (`simulate 5034 --overload`), every thread's step takes from a third of a second to over one, and no queue is long. We think that the pause is the sum of the steps on a change's way, which are many when it crosses a border.
Shortening it would need much less work in each step, and no fix has been built.

One server at 3% of its CPU can also take a little over 5 s to give its work away (`simulate 3687 --overload`).

**Tests.** In `proof/simulator/src/simulation/stories/overload.rs`, `a_region_moves_a_copy_away_while_two_of_its_servers_have_a_tenth_of_their_cpu` passes. The two tests after it are expected to fail, one for each cause.
