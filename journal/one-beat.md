# Following the bottleneck: wake-ups, threads and cache misses

## Problem

At the baseline, with crowd relief added, `city --servers 16` took 11.6 cores against a goal of 6.25.
We expected the index or the sockets. But the view alone measured 1.1 cores, and the socket floor 1.9.
A city with a tenth of the population still took 2.8 cores, so much of the cost didn't follow the load
at all. Each host thread woke 1,240 times a second and each disk made about 480 fsyncs, and `perf` put
over half of the time in those two threads' kernel work: every server closed its slots and sent its
packets at moments of its own, and each packet woke somebody.

## Options

`meridian bench city --scale 0.1 --servers 16 --seconds 6`, one run each on 16 cores of a busy machine:

| design | host wake-ups a second | cores |
| --- | --- | --- |
| Wake for every packet; slots of 10 ms, each server's own | 1,242 | 2.84 |
| One beat: steps and slots aligned by the wall clock, slots of 20 ms, and hosts look for packets every 5 ms (45d390c) | 204 | 1.30 |

Then the slot, on `city --side 6 --servers 9 --seconds 10 --seed 5`, one run each on 12 cores:

| nap, slot | cores | sight lag p99.9, max | acknowledgement p99, max |
| --- | --- | --- | --- |
| 5 ms, 20 ms | 4.06 | 156, 248 ms | 143, 205 ms |
| **5 ms that the front and the disk can cut short, 10 ms** (b754718) | 4.28 | 132, 158 ms | 125, 154 ms |
| the same, 5 ms | 4.53 | 134, 152 ms | 126, 160 ms |
| 4 ms, 4 ms | 4.61 | 132, 151 ms | 126, 153 ms |

## Choice

The bold row: 5% more CPU than the cheapest buys 90 ms off the worst case. Clocks that disagree lose the
batching and nothing else. While a region changes owner, nothing naps.

What was next in the profile, and what was done about it:

| bottleneck | attack |
| --- | --- |
| In a crowd the front thread wrote a third of a step's frames before waking any other | All threads draw viewers from one pile, sixteen at a time. |
| Records, tracks and mirrored objects are each cold, once for every change | Look several up in a row first, so that the misses overlap. Not measured apart from the beat. |
| Huge pages | Off. On an idle 32-core machine `city` went from 3,352 to 2,445 MB, and from 8.25 to 8.10 cores. |
| `memcpy` for every varint; a search of all viewers in every step | Removed (8641f7a). Each was 2 to 4% of the profile. |

After that the profile is flat. For `city`: the kernel's socket work 34%, the front's own code 39%
(of which the index is a quarter), regions and Raft 19%, the disk 6%. No function has over 4%.
The whole gain is smaller than the parts promised: against the baseline, in turn, `city` went from 10.9 to 9.75
cores, and `storm` and `border` gained nothing. [past-runs.md](past-runs.md) has the runs.

## Wrong guesses

- **That the cheapest slot was free.** With 20 ms the usual change was no later, and we took it. But a
  batch that just missed its slot lost a whole step, and so did each hop of a retry. The simulator
  began to find a seed in 3,500 that was 11 ms late, and the worst real lag reached 248 ms.
- **That encoding or page faults made a large snapshot slow.** After three attacks on them (data in one
  piece, a buffer that never grows, keeping freed memory) it still takes 4 to 5 ms a megabyte. The
  concert's region stalled its owner for 20 to 40 ms every few seconds. Large snapshots are now encoded on
  several threads (1f8166a). In one pair of runs of `concert --fans 1500 --servers 3` that moved the
  slowest acknowledgement from 234 to 211 ms, and the worst sight lag from 264 to 348: no gain that we can
  claim.
- **That a write would wait for one hop at most.** Each slot that closed put the write off again, and pursuits close one at every hop. In hostile seed 1087960 (at 2b14d6e) a server
  so never saved its promise to a recovery, and the region stayed stopped. A write that has waited once now goes to the disk.
- **That a flat profile meant the end.** [The next entry](cold-memory.md) goes on from here, and weighs a longer tick.
