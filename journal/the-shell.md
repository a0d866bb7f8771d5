# The shell around the views: polls, pools, and when to step

## Problem

Sessions, polls, allocation and pools took 2.15 of the city's 11 cores, and 5.1 of the concert's 23.5. A change idled for 13.5 ms between its feed and the views' next step. And an overloaded server counted its waits in steps, so slow steps stretched every wait five times over.

A profile of `city --side 4 --servers 4 --wobble 20` showed where. It had 42,000 samples, on a busy machine.

| work | share | what was done |
| --- | --- | --- |
| Switching to a pool's threads, and their yielding | 4.8% | They are woken for a batch of over 9 ms, and not 3. Reading clients still has 3 ms, since a slot waits for it. |
| Finding each view for its poll, and taking the poll | 1.0% | A local view is polled when it has news, and otherwise once a second. |
| Looking at every connection at the end of every step | 0.5% | A connection that has had a frame rests until its next is due. |
| Gathering a message's three parts in the kernel | 0.3% | A socket's messages are joined, and sent with one call. |

Only the pool's gain was measured by itself. The others are bounded by these shares. What is left is mostly cache misses on a viewer's first touch in a tick, in the kernel and out of it.

## When the views step

They used to step just after the front, at the start of a beat. They now look at the feeds 11 ms into the beat and every 2 ms after, and step once every publisher that has delivered on each of the last four beats has done so again, or at 19 ms.
A fixed phase would be simpler, but a disk that is 3 ms slower would then cost every change a whole step. The front sends frames only until its next beat, reads its clients, and then carries on.

Two kinds of step must stay late in the beat, which we learnt from the simulator:

- **A chase.** A rider whose van jumps at every step got no frame for 950 ms. At 11 ms the handoff is still on its way, so no two mirrors agree on where the van is.
- **A heavy step.** Its frames reached the front just before the beat, and held up the clients' changes. The story of a full cluster then missed deadlines. That story also needed busy fronts to count towards "full", since the views no longer overrun on the front's account.

## Runs

Each is a single run of ae54ae85 on an idle virtual machine of 32 cores, which the bots shared. That commit has the switches, and `MERIDIAN_TRIAL` names them. Its views were an early form of neighbourhoods, at up to twice the cost of a frame, and its pool woke nobody before a batch's first piece.

    meridian bench city --servers 16 --links 120 --faults hiccups --seconds 12 --seed 81332

| step | pool wakes at | tick | cores | state age at p99, p99.9 | missed deadlines |
| --- | --- | --- | --- | --- | --- |
| at 19 ms (`X_LAST`) | 3 ms (`X_EAGER`) | 60 ms | 13.2 | 229, 237 ms | 1,925 |
| **when fed** | **9 ms** | **60 ms** | **11.4** | **218, 232 ms** | **146** |
| when fed | 9 ms | 40 ms (`X_TICK2`) | 16.6 | 237, 287 ms | 44,451 |
| when fed; invalid | 3 ms | 40 ms | 17.7 | 234, 264 ms | 23,080 |

**The goal of 205 ms is missed.** We had expected a tick of 40 ms to gain 18 ms for 12% more CPU. It took 46% more, and made the busiest servers late, so it was not added. Try it again when a frame costs less.

    meridian bench concert --servers 8 --tls --wobble 20 --seconds 8 --seed 81331 --fans N

| fans | variant | cores | memory | sight lag at p50, p99 | valid |
| --- | --- | --- | --- | --- | --- |
| 12,000 | patches, 8 threads | 18.3 | 7.6 GB | 142, 738 ms | no |
| | by lot (`X_LOT`) | 20.0 | 9.2 GB | 213, 6,656 ms | no |
| | the pool wakes at 3 ms | 19.3 | 7.1 GB | 158, 442 ms | no |
| | `--threads=2` | **15.3** | **4.3 GB** | 125, 655 ms | yes |
| | `--faults kill-crowd --seconds 18` | 18.0 | 8.3 GB | 166, 1,038 ms; a pause of 14 s | no |
| 7,000, with `--outfits 10` | patches | 15.6 | 6.3 GB | 223, 382 ms | yes |
| | by lot | 16.3 | 6.3 GB | 255, 421 ms | yes |
| 20,000 | patches | 20.2 | 8.5 GB | 420, 827 ms | no |

**Every one of these missed a million deadlines or so**, and most left the bots too few cores. So they only hint. Patches took 4 to 9% less CPU than lots, and a small pool took a sixth less than a large one. The default is now four threads, which was not itself measured.

The valid runs were late with no thread over 75% busy. We think that the pool was to blame, but have not traced it: a neighbourhood is one piece of up to 512 viewers, and the calling thread did the first piece alone in order to learn its pace. It now goes by the last batch's pace before a long piece, and the views' share of a step shrinks by what the feeds took. The concert has not been run since.

## Counting no wait in steps

Each step now reads every client, serves every viewer whose turn has passed, and makes up the reviews that it missed. A starved server wakes no pool.
**By itself this is slightly worse.** Of `simulate 7800000 --count 150 --overload`, 13 seeds missed a deadline against 10 before, and the median pause of near objects rose from 1.7 s to 2.1. A slow server then reads more of a backlog that nobody merges. It is meant to go with writers that merge their own moves, and with no retry on a timer.
With all three, the same seeds had 11 that missed, a median pause of 1.7 s, and a longest of 15.6 s against 24.6. So the simulator shows a shorter worst case, and no cure.

Three [control loops](control-loops.md) went: reading a fifth of the clients, dropping steps, and beginning on a heavy feed sooner. The owner's reserve of room went too. Three came: cutting patches, moving strays, and keeping a heavy step late. So the count is unchanged.
