# The redesign as a whole, and a load that was counted five times

## Problem

[Neighbourhoods](neighbourhoods.md), [patches](patches.md), [the shell](the-shell.md), [liveness](liveness.md) and [fewer packets](fewer-packets.md) were each measured alone, mostly on busy cores.
These runs had a virtual machine of 32 EPYC cores, which the bots shared. *Old* is 23b1e360, under its own bench. Its `city` costs what 0.1.0's does, but for more packets.

**Bytes, packets and pauses fell. CPU didn't, and a crowd costs more than before.**

## Old against new

Old and a13d0e16 in turn, on seeds 914020 to 914022.

    meridian bench city --servers 16 --wobble 20 --tls --seconds 10

| | old | new |
| --- | --- | --- |
| violations | 0, 0, 0 | 0, not kept, 0 |
| cores | 11.9, 10.9, 11.3 | 10.8, not kept, 11.5 |
| in fronts | 4.4, 4.2, 4.4 | 5.0, 5.1, 5.2 |
| in views, without pools | 2.0, 1.9, 2.0 | 2.9, 2.9, 3.0 |
| in hosts and disks | 3.8, 3.3, 3.4 | 2.7, 2.7, 2.8 |
| the busiest thread | 41, 44, 43% | 53, 65, 62% |
| bytes an update | 11.6, 11.6, 11.6 | 4.75, not kept, 4.72 |
| kB a second for a viewer | 26.3, 27.8, 28.9 | 10.5, 11.0, 11.5 |
| memory, MB | 2,906, 2,905, 2,924 | 2,916, not kept, 2,899 |
| a server's packets a second | 6,856, 6,772, 6,805 | 3,094, 3,074, 3,134 |
| bytes between servers for a change | 111, 110, 110 | 66, 65, 65 |
| sight lag at p99, ms | 132, 134, 131 | 142, 148, 149 |
| bots' cores | 5.8, 5.3, 5.6 | 5.6, not kept, 6.0 |

The start of one run's output was cut off. Work that a pool did now falls to the front and the views, but pools account for only 0.4 cores of their growth.

    meridian bench concert --servers 8 --tls --wobble 20 --seconds 15

| fans | old: violations, cores, memory | new |
| --- | --- | --- |
| 20,000 | 8.4, 8.0, 8.3 million; 19.2, 19.4, 19.3; 5.7 to 6.1 GB; invalid | 7.8, 7.6, 7.6 million; 19.9, 20.1, 19.8; 6.6 to 6.8 GB; invalid |
| 14,000, for 7 s | 10,628; 17.3; 4.2 GB; invalid | 2.7 million; 19.4; 6.1 GB; invalid |
| 11,000, for 7 s | 0; 15.2; 3.9 GB | **1.8 million**; 19.0; 5.8 GB; invalid |
| 8,000, for 7 s | 0; 10.7; 3.1 GB; 11.9 bytes an update | 0; 13.2; 4.1 GB; 6.5 bytes |

## Why 11,000 fans were late

Nearly all the misses were `stale`, by seconds, and spent waiting for the viewer's turn. No thread was over 66% busy, yet servers reported loads of 335 to 800.

A late step serves every viewer whose turn has passed, but its time still counted as one step's. Views that served a whole tick in 100 ms were keeping up, and reported 500.
At 250 a server slows distant objects five times, which breaks their promise. The cure divides a step's time by the beats that it served.

Each row is one run of 7 s on seed 914031. 1d6e08d3 has the switches.

| fans | variant | violations | cores | memory | sight lag at p99 |
| --- | --- | --- | --- | --- | --- |
| 11,000 | as it was | 1,172,127; invalid | 18.4 | 5.5 GB | 542 ms |
| | **divided by the beats (`X_NORM`)** | **0** | 16.1 | 5.0 GB | 190 ms |
| | a late step serves one beat (`X_ONE`) | 1,363,698 | 15.3 | 4.9 GB | 212 ms |
| | divided, and jobs of 256 viewers (`X_ROWS`) | 173 | 17.0 | 5.0 GB | 190 ms |
| | as it was, `--threads=2` | 1,792,275 | 17.4 | 4.7 GB | 477 ms |
| | divided, `--threads=2` | 0 | 15.0 | 4.4 GB | 188 ms |
| 9,500 | as it was | 414 | 14.8 | 4.6 GB | 170 ms |
| | divided | 0 | 14.9 | 4.6 GB | 174 ms |

So the largest crowd that was clean is 11,000, for both old and new. Neither was tried between that and 14,000. Two threads look cheaper than four, but one run doesn't justify a new default.

We had suspected the pool, the pacer, and viewers that are served alone after a missed turn. None was needed to explain these misses, and none was ruled out as a cost.
A profile of the late run of 11,000 had 3.5 cores in vectorised code, 1.6 in encoding changes, 1.6 in choosing and composing, and 0.7 in copying memory. Six cores were idle.

## One run each, with the cure

These ran ab3a93d2, on seeds 914040 to 914045. A name in the first column is [a run of the scoreboard](../benchmarks/scoreboard/runs.toml), whose results have every figure.
The last column is how long the machine's CPUs waited for its host's, over each group of runs.

| run | result | 0.1.0 | waited |
| --- | --- | --- | --- |
| `kill` | clean; a pause of 582 ms | 851 ms | 3 s |
| the same with `--faults pause` | clean; a pause of 738 ms | | |
| `quiet` | clean; 1.6 cores; 3.4 kB a second for a viewer | 1.8; 8.3 | |
| `city-wobble` | clean; 11.4 cores; 4.74 bytes an update; sight lag 149 ms at p99 | 10.2; 11.6 | 145 s |
| `hiccups` | invalid; 2.9 million violations; 15.3 cores | 42 | |
| `attackers` | invalid; 14 `stale`; 14.0 cores | clean; 12.0 | |
| `concert-outfits` | stopped after 100 s | never set up | 10 s |
| `city-thin` | clean; 2.2 cores | 2.4 | |
| `fleet` | clean; 9.7 cores | 12.6 | |
| `city --servers 16 --tls --faults mixed` | 228 `late`, 242 `leaked`, 2,339 `stale`; a pause of 5,289 ms | not run | 2 s |
| `city-human` | clean; 12.6 cores; 6.2 bytes an update | 11.9; 13.0 | |
| `two-slow` | clean, but near objects paused for 5,230 ms | 4,164 ms | 361 s |
| the concert with 14,000 fans and `--threads=2` | stopped after 55 s | | |
| `concert`, and `city` | stopped after 90 and 70 s | | 2,718 s |

- **The mixed faults' misses are the servers' own.** All began in one second, and the worst was 289 ms past its excuse, waiting in a feed. They are not traced.
- **`attackers` and `hiccups` failed again** at df21d0a1, on the same seed: 69,812 and 879,910 violations, both invalid, with waits of 15 and 64 s. The scoreboard has these second runs.
  Nearly all of the first's began as the attack did. The old servers were not run beside them, so the host is not shown to be the cause. In `hiccups`, fronts took 6.3 cores and bots 8.1.
- **One pair of `hiccups`, of 10 s, on another machine** whose CPUs waited 285 and 271 s: old and new both failed, with 2.4 million `stale` each. New left 653,000 changes unanswered for over a second, and old 193,000. So a starved machine is enough to fail it, and a regression isn't ruled out.
- When the dressed concert was stopped, eight threads of the bench were each using a whole core, and the busiest server's views 63% of one. The stage that it had reached was not kept.
- The full concert has no result with the cure.

## Left

- Fronts cost more than before, though they send 40% of the bytes. [Most of that had left the pools](the-fronts-cpu.md).
- A crowd's frame is dearer than it was, and its servers take a tenth to a third more memory.
