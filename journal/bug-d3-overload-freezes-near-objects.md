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
- The second slow server often never found itself slow, since the healthy ones were behind with the first one's work. Now a peer that gets eight times as much CPU counts as better off, and one quicker turn doesn't clear a server (`mesh/src/outlier.rs`).

**The results.** These are 16 simulated cities of four servers, two of which are throttled for 20 s. Each cell counts the cities whose near objects paused for over 5 s. The table is from before the last of those changes, which we made after tracing cities that paused for all 20 s. Some still do.

| share of its usual CPU | before | after |
| --- | --- | --- |
| 5% | 16, all for the whole 20 s | 14, of which 4 for the whole 20 s |
| 10% | 14 | 0 |
| 20% | 2 | 1 |
| 30% | 0, with one at just 5 s | 1 |

On real processes, `bench churn --scale 0.15 --servers 5 --seconds 80 --faults two-slow --seed 15` had near objects up to 48 s behind, trouble for the whole minute, and pauses of up to 14 s. Now there is one pause, at the start.
On a busy machine it lasted 9.4 s in one run and 4.5 s in another, and 4.7 s with seed 16. The first of those runs also missed deadlines 10 s after the end, which we didn't trace.
The latest run had a pause of 4.0 s, and no miss. But with two servers beside sixty busy loops, the check of promises still saw pauses of 6 to 12 s as each squeeze began.

**What is left.** The handover and the move take about eight of a slow server's turns, and at a twentieth of its CPU a turn takes a second or more. Such a server may not even get to say that it is slow.
Two more remedies were built, and changed nothing in the simulator: a slow server's front and views stepped only once in 1 or 3 s, to leave its CPU to the host, and two heartbeats were enough to be found slow if they were seconds apart.
The work that holds the host up has begun before the server knows that it is slow.
With only three failure domains, and no healthy server in either slow one, a copy has nowhere to go. And where the two healthy servers of four are overloaded by all that they take on, the extra copies make that a little worse, as the last row shows.

**The cost.** For those 10 s, a region with one slow voter has only two copies that are up to date.

## All servers slow: shorter, but still over 5 s at a quarter

We traced single changes through the simulator, and profiled squeezed servers. A near object's change waited in these places.

| where it waited | why | what happens now |
| --- | --- | --- |
| In its writer's socket | An overloaded server read each client once in five steps, and steps took a second or more. That was meant to let moves merge. | Every client is read in every step. The gateway holds a move back only if the same object has just moved, for five steps or at most 2 s. |
| Behind other writers | Services that shared a server stayed there, though its backlog grew and the others had time. | At a load of 1,000 a service is sent to a server with under a third of that load. |
| Behind a long read | A late step read three steps' worth of changes, and sent no frame meanwhile. | At a load of 1,000 a step reads one step's worth. |
| For its viewer's turn | A tick was five steps, however long they were. | A slow step counts for several, so a tick takes about 2.5 s at most. Overloaded views write no frames for a front that has yet to send the last ones. |
| For the CPU | Hosts went on making an entry and an fsync every 10 ms. | Slots grow with the median load, to 160 ms. |
| For work to be moved | The busiest server took itself for the only slow one, since the idle ones kept up. Its regions and writers then overloaded the next server. | Heartbeats say whether a host is woken late. A peer that is, and uses less CPU, is not better off. |

**The results are modest.** In the simulator these are the seeds with `--overload` that fail.

| seeds | d486b28 | b494d73 | now |
| --- | --- | --- | --- |
| 0 to 499 | 15 | 15 | 13 |
| the 102 deepest squeezes among 2000 to 3999 | | 46 | about 40 |

Seed 12 had a pause of 3.8 s at d486b28, 5.6 s at b494d73, and has 4.3 s now. We found no cause for the rise, and didn't bisect it. Between those two commits five seeds began to fail and five to pass, and the median pause stayed at 1.5 s, so we take it for chance.

On real processes we had four cores of a busy machine, so the concert was halved, and the bots were late in every run. Each figure is the longest pause in one run, in seconds. The runs on the right were made as the rules were added, and none had all of them in their final form.

    meridian bench concert --scale 0.5 --fans 250 --side 2 --servers 4 --links 40 --seconds 32 --faults squeeze:SHARE:20 --seed 31001

| share | b494d73 | now |
| --- | --- | --- |
| a half | 3.7, 5.5 | 2.2, 4.2, 9.1 |
| a quarter | 15.7, 12.0 | 8.5, 10.8 |

At full size, which doesn't fit on four cores even without a fault, squeezes of 30 s gave 10.7 s at a half, 8.5 s at a quarter and 25 s at an eighth.

**Tried and not kept.** A window of four or eight times as many changes for services took more memory, and made no pause shorter. Holding moves back by the load of the slowest server, and not the median, was a little better in the simulator.
But it made the other servers look idle, so the busiest was found slow. Writing frames by the clock, more seldom than the CPU allowed, made 52 of the 102 seeds fail. Repeated batches are no cause: with repeats turned off, 14 seeds paused for as long as before.

Our first version went by the median load at once. One pause of half a second then made moves late for a second afterwards, and slow disks would have done so for good. Now most servers must have been short of CPU for 1.5 s (`host/src/lasting_load.rs`).

**The cost.** While most servers are short of CPU, a commit waits up to 160 ms for its slot, and a move of a moving object is acknowledged up to 2 s later, even by a server that keeps up.

## What is left, and why

**Reading the changes takes most of the CPU that is left.** A writer's changes come in one stream, and each needs its own answer. So a near object's change can't be reached without reading all before it, and there is nothing to shed.

- The front of a squeezed real server took 1.2 µs for each change, in a development build. The concert has 231,000 a second, which is 0.28 cores. An eighth of the 1.9 cores that it used is 0.24. Its backlog must grow.
- A simulated server at 12% has 52 ms of CPU a second. Its 26,000 changes take 29, and heartbeats and fsyncs take 3. One commit of every moving object takes 21 ms, and one frame for every viewer 25 ms.
  With the other 20 ms a second it can do both once in 2.3 s. A change may wait for one round and then for the other, which is 4.6 s before any hop. A server with a fifth more changes than the mean needs 6.6 s.

At a quarter the real concert leaves some CPU over, so that miss may yet be removed. Its services begin on one server, and have built up a backlog before they are spread.

**A server fails during a squeeze.** Timeouts are then stretched up to eight times, so the failure is noticed after up to 5.6 s. Its clients all go to the first server that greets them, and each view that is opened again costs as much as 27 frames.

**One very slow server finds out too late.** It needs three heartbeats, and they can be seconds apart (`simulate 3687 --overload`). Until then it still offers to take views.

**Tests.** In `proof/simulator/src/simulation/stories/overload.rs`, `a_region_moves_a_copy_away_while_two_of_its_servers_have_a_tenth_of_their_cpu` passes. The four tests after it are expected to fail: one for two slow servers, and one for each of these three causes.
Most rules of the table above have a test beside them, in `gateway`, `balancer/src/writers.rs`, `node/src/views.rs`, `host/src/lateness.rs` and `mesh/src/outlier.rs`.
