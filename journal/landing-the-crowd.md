# Landing the crowd's prototypes

## Problem

The concert of 20,000 had never run clean. Prototypes on a machine with AMD's Zen 3 had taken 15,000 fans from 5 million misses on 20 cores to 0, 97 and 0 on about 15. They had no tests, and had met no faults.

Figures marked *Zen 3* are from those prototypes. The others are from a virtual machine with 32 cores of Intel's Emerald Rapids, which the bots shared, and on which nothing else ran. Each is one run unless it says otherwise.

    meridian bench concert --servers 8 --tls --wobble 20

## Where c9aa2778 stood on this machine

| run, 60 s | misses | cores of servers; of bots | bytes an update | connections moved a second |
| --- | --- | --- | --- | --- |
| `--scale 0.5` | none | 7.3; 3.3 | 6.3 | 157 |
| `--scale 0.6` | none | 10.3; 4.3 | 6.7 | 249 |
| `--scale 0.75` | 793 | 13.6; 5.4 | 6.4 | 113 |
| 20,000 fans | 31.8 million; invalid | 20.7; 7.7 | 7.6 | 26 |

## Each change

| change | its own gain | state |
| --- | --- | --- |
| [A dense crowd stays in even patches](patches.md#dense-crowds-keep-their-patches) | 2.8 cores on Zen 3. Here, every run with it moved under 50 connections a second | in |
| [Nine changes to the engine](the-engines-cost.md) | 11 to 15% of a frame on Zen 3, and 7 to 11% here | in |
| [Pools borrow only spare cores](no-cliff.md) | See below | in |
| rustls's copy of a record avoids a slow case of `memcpy` | 0.35 cores on Zen 3. Not measured here | in |
| Our clients prefer AES-128, as browsers do | Not measured alone. Ciphers take 0.7 cores in all, for servers and bots | in |
| A login that is refused in a rush comes back after 0.4 s, and not 2 | With the others, set-up went from 39 s to 19 on Zen 3. The prototype told a rush by the text of its message, so `session/src/logins.rs` now decides | in |
| Freed memory is kept for 10 s, and not 2 | On Zen 3 it was measured only together with huge pages | in |
| Huge pages | 0.6 cores for 31% more memory on Zen 3. Nothing here | **out** |
| [Frames go to the front as they are written](hand-over.md) | 0.6 cores, and 23 ms of lag at p99, on Zen 3 | in, but only after the runs below |
| [One planner from counts](one-planner.md) | See its entry | It came in later |

**Huge pages.** With all the prototypes, `--threads=2` and 17,000 fans, on one seed for 15 s, in turn:

| | misses | cores of servers | MB |
| --- | --- | --- | --- |
| on | 16, 59 | 14.97, 14.78 | 3,118, 3,154 |
| off | 111, 0 | 14.90, 14.57 | 3,058, 3,052 |

Memory rose by only 3%, so the kernel may have had few huge pages to give. A step must wait while it makes one, and we have no gain to set against that. So they stay off.

## The prototypes as they were, with 20,000 fans

These ran for 20 s, with the hand-over of frames and huge pages too.

| | misses | cores of servers; of bots |
| --- | --- | --- |
| four threads a pool | 5.0 million; invalid | 19.8; 7.6 |
| `--threads=2` | 1.1 million; invalid | 16.1; 6.9 |
| the same, without huge pages | 81,000 | 18.8; 8.0 |
| `--threads=2`, under a profiler | many; its count was not kept | 19.0; 8.0 |
| `crowd-still`, `--threads=2`, for 24 s | 106,000; invalid | 12.9; 6.2 |

**Where the time goes**, in the profiled run. The machine was 12% idle.

| threads | cores | of that, in the kernel | the roofline's goal |
| --- | --- | --- | --- |
| views | 6.0 | 0.1 | 4.9 with the next row |
| the pools' further threads, for views and fronts | 5.1 | 0.8 | |
| fronts | 6.5 | 3.4 | 5.8 |
| hosts and disks | 2.0 | | 1.5 |
| bots | 8.3 | 4.1 | 7 |

So the views are the gap. Each front's own thread was 78% busy. Its profile is flat: `memmove` has 0.43 cores, and nothing else has 0.3. The bots' is flatter still.
The worst misses waited 2.5 s for their viewers' turns, on the owner's server, whose views took steps of 200 ms.

`crowd-still` is new. Its fans stand still, and then start, surge and jump inside the timed part. It misses on only 12.9 cores on average. The leap in load at its start is not traced.

## What has landed, against what went before

**The concert of 20,000 is not clean.** These ran in turn on another virtual machine, with 32 cores of an AMD EPYC, and each on a seed of its own. Every run was invalid, so they show only a direction.

| run | commit | misses, in millions | cores of servers |
| --- | --- | --- | --- |
| 18,000 fans for 15 s, three runs each | c2e0050f, before the pools' rule | 7.6, 7.0, 7.4 | 19.6, 19.6, 19.6 |
| | b187af26, with it | 6.4, 5.4, 5.0 | 18.9, 18.8, 18.7 |
| 20,000 fans for 60 s | c9aa2778 | 47.7 | 19.8 |
| | 822f7253, with all that is marked *in* | 21.4 | 18.6 |

Each of the last two rows is one run of three. In the other four the machine's host withheld 337 to 1,028 core-seconds. There, c9aa2778 stalled in its set-up once and had 22 million misses once, and 822f7253 had 31 and 34 million. So that comparison proves no gain.

**The city**, `city --servers 16 --tls --wobble 20`, had one `leaked` in its first run after the fixes of losses and wrong answers, on 9.2 cores. We didn't trace it. The same seed then ran clean on 9.1 cores, and clean on 9.4 at c9aa2778.
On the EPYC, for 30 s each, 822f7253 was clean in three runs of three, on 9.6 to 10.4 cores. c9aa2778 was clean in two of three, on 9.9 to 10.8.

## Wrong guesses

- **That copying frames was a fifth of the fronts' time.** `perf report --comm front --sort sym` had merged every thread's `memmove` into one row. `perf script` gave 7%.
- **That fetching a whole frame ahead would pay.** In a small program, one core wrote frames of 5.6 kB and another copied them. A copy took 790 ns with no hint, 756 with today's first 2 kB, and 671 with all of it. That would be 0.02 cores, so it wasn't built.
