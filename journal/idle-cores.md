# Threads wait while cores are idle

## Problem

In `concert --servers 8 --tls --wobble 20` the views took 8 to 9 cores, where [the harness](fewer-instructions.md#result) takes 4.3. We looked for work that only real servers do, and then at what the missed deadlines wait for.
**Nothing in this entry made the concert cheaper or cleaner, and the servers are as they were.** Unless it says otherwise, each run had 12 timed seconds, on 32 virtual threads of an EPYC (Zen 3) under Linux 7.3. Each table is from another host.

## Where the views' time goes

These are single runs of 6eda687e under `perf`, in cores. The host withheld 2 core-seconds from the first, and 23 from the second.

| | 16,000 fans, clean | 20,000 fans, late |
| --- | --- | --- |
| the views' threads; their pools | 6.5; 0.6 | 4.6; 2.5 |
| of that, taking in the feeds | 0.65 | 0.6 |
| copying and zeroing memory | 0.27 | 0.3 |
| reviewing views | 0.06 | 0.07 |
| in the kernel | 0.23 | 0.28 |
| the fronts; their pools | 5.5; 1.5 | 5.4; 2.5 |
| hosts and disks | 2.3 | 2.4 |
| bots | 7.4 | 8.2 |

The rest of the views' time is the engine, in about the harness's shares: sight, joining and tracks have 0.5 to 0.7 cores each. So the feeds, the mirrors and the hand-over explain about one core of the gap.
We take the remainder for the price of a full machine, which we can't show without hardware counters.

So we didn't build smaller mirrors (at most 0.3 cores, by our estimate) or frames that are written straight into their arena (0.15). Huge pages again showed nothing.

## What the late steps wait for

With 20,000 fans, each views' thread was only 56 to 72% busy, at a load of 100 to 180. A long step was often stalled for about half of its time. The kernel's `schedstat` says on what.
This is 8 s of 15,000 fans on an otherwise idle Ice Lake, which were late too. On an EPYC whose host withheld much CPU, the figures were alike.

| in cores | running | ready, but waiting for a core |
| --- | --- | --- |
| views; their pools | 5.1; 2.9 | 2.2; 2.0 |
| fronts; their pools | 5.0; 1.6 | 2.1; 1.4 |
| hosts and disks | 2.3 | 2.1 |
| bots | 6.4 | 3.2 |

So **13 threads waited on average, while 6 cores were idle**. About 45% of a pool's samples were on the core where its caller had last been seen. The views hardly waited for their hands (0.4), and never for room in the front's queue.

Bursts explain only a part. In one nearly clean run with 5.4 cores idle, the count of runnable threads was 26 to 45 for four fifths of the time, which should have left 1.6 idle.
We suspect Linux's rule that a wake-up searches fewer cores as the machine fills, and none from 85% on (`SIS_UTIL`). These kernels are also started with `sched_vcpu_pack=15`, whose effect we don't know. We changed neither, so the cause is not shown.

## What we tried

- **Away.** A hand may not wake on its caller's core. That took the 45% to none, but hands waited nearly as long elsewhere.
- **Fresh.** Each batch gets a new thread, since Linux searches all cores for one of those.
- **Sooner.** With scarce cores, the views get a second thread only for a batch of over 20 ms, though the feeds have taken some of that step. This gives it from four fifths of what is left.

2aaaec66 has a switch for each, and the two scripts that took these figures. These are its misses, in the order in which they ran. The host withheld 5 core-seconds from one run, and under 2 from the others.

| seed | none | sooner, and fresh | sooner, and away | sooner; the views' fresh, the fronts' away |
| --- | --- | --- | --- | --- |
| 8810 | 186,102 | **0** | 2,265 | 798 |
| 8811 | **0** | 42,209 | 56,809 | 99,498 |

The first seed looked like a cure, and the second like the opposite. So we built the simplest, *sooner and away* (20caff00), and ran it in turn with 090c5029. The host withheld under 2 core-seconds from each run.

| seed | misses: without; with | the servers' cores | bytes an update |
| --- | --- | --- | --- |
| 8820 | 64,503; 96,302 | 18.6; 19.0 | 6.6; 6.9 |
| 8821 | 43,893; 110,068 | 18.8; 19.0 | 6.8; 6.9 |
| 8822 | 3; 116,476 | 17.1; 19.3 | 6.1; 6.9 |

**It lost all three, and was removed.** We think that sharing costs more than the idle cores give back. *Sooner* alone showed no gain in two earlier runs. *Away* and *fresh* ran alone only on a host that withheld too much to tell.

## What is left

The runs fall into two groups. The four with under 1,000 misses took 16.1 to 17.6 cores of servers, or 18.9 with fresh threads, and sent 5.9 to 6.2 bytes an update. Those of the last two tables with over 10,000 took 18.6 to 20.1, and sent 6.6 to 6.9.
Either the host's speed wanders that much from one minute to the next, or lateness keeps itself going. We have not told those apart.

Lateness does cost bytes. In the harness, one patch sent 5.55 bytes an update when on time, 5.96 with one step in eleven [put off](no-cliff.md#late-steps-stay-short), and 6.04 with one in five. The machine was too busy to say what it costs in CPU.
Our guess is that a predictor which gets two changes in one turn, or none, misses by more. That is where we would look next.

## Wrong guesses

- **That real servers do much that the harness doesn't.** It is about a seventh of the views' time.
- **That a hand on its caller's core was the wall.** Moving it only had it wait behind another thread.
- That confining each server to three cores would help. In one run with the bots left free, as many cores were idle, and more deadlines were missed.
