# D3. Overload freezes near objects for over 5 s

State: partly fixed.

**How it shows.** With two very slow servers, near objects have paused for up to 59 s. With every server on an eighth of the CPU that it needs, they have paused for 27 s. The promise is 5 s.

## Two slow servers: much shorter, but not always within 5 s

**The cause.** A region with two slow servers among its three can't commit without one of them, and nothing moved a copy off a slow server. The slow servers were also sent more entries than they could save, so each of their turns took longer than the last.
And a slow leader read its followers' answers too late to trust any of them with the lead.

**The fix.**

- While most of a region's servers say that they are slow, each host puts a healthy server in the place of one, by the usual change of voters (`host/src/stand_ins.rs`). The copy goes back once the slow server has recovered.
- That move needs two commits with a slow voter's help. So for up to 10 s the region takes no other change, and the slow servers are sent no entries that commits can do without (`replication/src/replica/slow_voters.rs`).
- That relief ends as soon as a server keeps up again. At first a server never ended its own, and so kept its own regions from its mirror for all 10 s. The hostile seed 9321248 showed that.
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

## All servers slow: open, after an attempt that was taken out again

We traced single changes through the simulator, and profiled squeezed servers. A near object's change waits in these places, and we built a rule for each.

| where it waits | why | the rule that we built |
| --- | --- | --- |
| In its writer's socket | An overloaded server reads each client once in five steps, so that moves merge, and steps take a second or more. | Read every client in every step, and have the gateway hold a move back only if the same object has just moved. |
| Behind other writers | Services that share a starved server stay there, though its backlog grows and the others have time. | At a load of 1,000, send a service to a server with under a third of that load. |
| Behind a long read | A late step reads three steps' worth of changes, and sends no frame meanwhile. | At a load of 1,000, read one step's worth. |
| For its viewer's turn | A tick is five steps, however long they are. | Count a slow step as several, so that a tick takes 2.5 s at most. Write no frames for a front that has yet to send the last ones. |
| For the CPU | Hosts go on making an entry and an fsync every 10 ms. | Let slots grow with the median load, to 160 ms. |
| For work to be moved | The busiest server takes itself for the only slow one, since the idle ones keep up. Its regions and writers then overload the next. | Have heartbeats say whether a host is woken late, and count such a peer as no better off. |
| For a slow server to say so | The healthy servers are behind with a first slow server's work, so a second doesn't stand out. | Count a peer with eight times the CPU as better off. |

**They helped on the seeds that we tuned them on, and not on new ones.** Each cell counts the seeds with `--overload` that fail. The builds with rules also had other, unrelated fixes.

| seeds | b494d73 | all the rules | all but the first and third |
| --- | --- | --- | --- |
| the 102 deepest squeezes among 2000 to 3999, used for tuning | 46 | about 40 | |
| 2,000 from 8000000 | 78 | 79 | |
| the first 1,195 of those | 41 | 46 | 50 |

Over the 2,000 the 99th percentile of the pause rose from 8.6 s to 11.0 s. None of them broke a promise that holds whatever fails.

On real processes we had four cores of a busy machine, so the concert was halved, and the bots were late in every run. Each figure is the longest pause in one run, in seconds. The runs on the right were made as the rules were added.

    meridian bench concert --scale 0.5 --fans 250 --side 2 --servers 4 --links 40 --seconds 32 --faults squeeze:SHARE:20 --seed 31001

| share | b494d73 | with most of the rules |
| --- | --- | --- |
| a half | 3.7, 5.5 | 2.1, 19.8, 2.2, 4.2, 9.1 |
| a quarter | 15.7, 12.0 | 8.5, 10.8 |

The rules also brought faults of their own. A pause of half a second passed for an overload, and made moves late afterwards, which took one more rule to mend. Seeds 16 and 30 began to fail. And in one run of the check of promises,
two slow servers stopped their regions for all of 60 s, where they had for 7 s before. Two other runs paused for 4.4 s and 5.8 s, and one without the rules for 10.2 s. So we don't know whether the rules caused that stop, and it may happen without them. So we took them all out. Sending services away looked the best on real processes, and deserves a trial on a quiet machine.

Four more ideas made no pause shorter: a window of four or eight times as many changes for services, writing frames by the clock and more seldom, having a slow server's front and views step only once a second, and finding a server slow after two heartbeats.
Repeated batches are no cause either: with repeats turned off, 14 seeds paused for as long as before.

Seed 12 had a pause of 3.8 s at d486b28, and of 5.6 s at b494d73. We found no cause for the rise, and didn't bisect it. Of seeds 0 to 499, 15 fail at either commit, five of them different ones, and the median pause is 1.5 s at both. So we take it for chance.

## The causes that are left

**Reading the changes takes most of the CPU that is left.** A writer's changes come in one stream, and each needs its own answer. So a near object's change can't be reached without reading all before it, and there is nothing to shed.

- The front of a squeezed real server took about 1.2 µs for each change, in a development build. The concert has 231,000 a second, which is 0.28 cores. An eighth of the 1.9 cores that it used is 0.24. Its backlog must grow.
- A simulated server at 12% has 52 ms of CPU a second. Its 26,000 changes take 29, and heartbeats and fsyncs take 3. One commit of every moving object takes 21 ms, and one frame for every viewer 25 ms.
  With the other 20 ms a second it can do both once in 2.3 s. A change may wait for one round and then for the other, which is 4.6 s before any hop. A server with a fifth more changes than the mean needs 6.6 s.

At a half and a quarter there is CPU left over, so those misses could be removed. They come from the second and sixth rows of the first table.

**A server fails during a squeeze.** Timeouts are then stretched up to eight times, so the failure may be noticed only after 5.6 s. Its clients all go to the first server that greets them, and each view that is opened again costs as much as 27 frames.

**One very slow server finds out too late.** It needs three heartbeats, and they can be seconds apart (`simulate 3687 --overload`). Until then it still offers to take views.

**Tests.** In `proof/simulator/src/simulation/stories/overload.rs`, `a_region_moves_a_copy_away_while_two_of_its_servers_have_a_tenth_of_their_cpu` passes. The four tests after it are expected to fail: one for two slow servers, and one for each of these three causes.
