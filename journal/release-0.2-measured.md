# Release 0.2.0, measured

## Problem

[The redesign](the-redesign-measured.md) cut bytes but hardly CPU, and the work since was mostly measured in small runs on busy cores. These runs say where the whole stands, at 1813026d.
Two fixes came later, and no run here has them: 7653ea51, for an event beyond its radius, and 364d38f5, which bounds a team in a large cluster.

**The city and the fleet are cheaper than in 0.1.0, and slow links cost far less. Crowds, hiccups and starved servers are worse.**

Three virtual machines of 32 EPYC cores were used, one after another, and the bots shared them. *Steal* is the CPU that the host withheld over a whole run, set-up included, in seconds, from `/proc/stat`.
Every run that was made is here, and none was made again.

## The pool's rule, with hiccups

[A pool now wakes its threads later](where-the-concert-tips.md#choice), which might leave less slack for a hiccup. 34e9aeaf has that rule, and 8cf9208b is the same code without it. They ran in turn on the first machine.

    meridian bench city --servers 16 --links 120 --faults hiccups --tls --seconds 8

| seeds 77192301 to 77192303 | without | with |
| --- | --- | --- |
| misses | 275, 32, 66 | 486, 3, 58 |
| cores | 11.94, 11.35, 11.39 | 11.77, 11.86, 11.21 |
| state age at p99.9, ms | 235, 231, 232 | 235, 232, 233 |
| sight lag at p99.9, ms | 238, 227, 230 | 234, 227, 231 |
| the longest sight lag, ms | 282, 282, 328 | 321, 381, 317 |
| steal | 0.5, 0.4, 0.4 | 0.7, 1.0, 0.3 |

All six were valid, and none was clean. They show neither a gain nor a cost, and the rule stayed.

## Old and new in turn

**The city takes 5 to 14% less CPU than with 0.1.0, three quarters of the memory, and 40% of the bytes. Its sight lag is 10 ms longer.**

    meridian bench city --servers 16 --seconds 10 --seed SEED

Each row is a pair of runs in turn, on 32 cores of AMD EPYC that the bots shared. Each cell has the earlier version's figure, and then that of 0.2.0 at 1813026d.
The pairs with 0.1.0 (e1bf98cf) add `--wobble 20`, and both sides have 0.2.0's bots, through `--server-binary`. e02dc49 is the first commit that did the whole job, and has its own bots.

| against | seed | servers' cores | MB | bytes an update | sight lag at p99.9, ms | misses | CPU that the host withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 66041701 | 9.92; 9.44 | 2,890; 2,202 | 11.62; 4.58 | 137; 147 | 0; 0 | 0; 2 |
| | 66041702 | 9.29; 8.80 | 2,927; 2,211 | 11.60; 4.57 | 135; 146 | 0; 0 | 0; 0 |
| | 66041703 | 10.05; 8.65 | 2,953; 2,200 | 11.55; 4.54 | 137; 145 | 0; 0 | 2; 0 |
| e02dc49 | 66041711 | 10.26; 9.59 | 2,890; 2,143 | 7.70; 1.50 | 157; 140 | 0; 0 | 2; 2 |
| | 66041712 | 13.06; 15.10 | 3,178; 2,313 | 7.71; 1.74 | 187; 298 | 30; **74,219, invalid** | 87; 74 |
| | 66041713 | 9.78; 8.72 | 3,235; 2,181 | 7.69; 1.48 | 132; 141 | 0; 0 | 0; 0 |

The pairs with 0.1.0 had the second machine, and those with e02dc49 the third.

- Against 0.1.0, the pairs saved 5, 5 and 14% of the CPU. The medians are 9.92 and 8.80 cores. The goal was to save 40%.
- The same bots took 4.22, 3.90 and 4.37 cores with the old servers, and 4.62, 4.24 and 4.25 with the new.
- Against e02dc49, the two quiet pairs saved 7 and 11%. In the other, both runs lost about as much to the host. The old one missed 30 deadlines, and the new one 74,219. That is one pair, and we don't know when in each run the CPU was taken, but it suggests less slack.

One pair of the concert ran on the second machine, with seed 66041702 and 0.2.0's bots. Both runs were valid, with no steal.

    meridian bench concert --servers 8 --tls --wobble 20 --fans 11000 --seconds 10

| | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| misses | none | **179 `late`, 180 `leaked`, 3,683 `stale`** |
| servers' cores; bots' | 13.36; 5.37 | 14.32; 6.09 |
| memory, MB | 3,576 | 3,261 |
| bytes an update | 12.05 | 6.77 |
| sight lag at p99.9, ms | 162 | 253 |

So the crowd that an earlier build held once did not hold here. The misses are not traced, and no smaller concert was tried.

## The scoreboard's runs

Each is one run of that name, on a fresh seed. `benchmarks/scoreboard` at c9aa2778 has the commands and the seeds.
0.1.0's figures are the kept ones, from other machines and older bots. Its `city-wobble` took 10.2 cores there and 9.3 to 10.1 in the pairs above, so this table flatters the new CPU figures by a few percent. That is more than the margin by which hosts and disks meet their goal.

These had the second machine, one at a time:

| run | 0.1.0 | 0.2.0 | steal |
| --- | --- | --- | --- |
| `city-wobble` | clean; 10.2 cores; 11.6 bytes an update | clean; 8.9; 4.6 | 1 |
| `city` | clean; 10.7 cores, 3.7 in hosts; 7.7 bytes; 2,906 MB | clean; 8.9, 2.2; 1.5; 2,214 | 13 |
| `city-human` | clean; 11.9 cores; 13.0 bytes | clean; 10.6; 5.9 | 4 |
| `fleet` | clean; 12.6 cores | clean; 7.8 | 1 |
| `quiet` | clean; 1.8 cores; 8.3 kB a second for a viewer | clean; 1.3; 3.4 | 1 |
| `city-thin` | clean; 2.4 cores | clean; 2.3 | 0 |
| `hiccups` | 42 misses; 14.5 cores; state age 232 ms | **2,543**; 11.6; 235 | 0 |
| `attackers` | clean; 12.0 cores | clean; 10.9 | 1 |
| `concert` | invalid; 8.3 million misses; state age 9.3 s; 6.2 GB | invalid; **11.8 million**; 2.9; 4.5 | 0 |
| `calls` | | clean; 65 ms at p99 | 1 |
| `servers-64` | clean; 15.4 cores; 5,078 packets a second | clean; 10.2; 1,409 | 0 |
| `seeds` | 19 known to fail | 2, and two more were listed afterwards | |

These had the third machine, up to three at a time, on ten cores each:

| run | 0.1.0 | 0.2.0 | steal |
| --- | --- | --- | --- |
| `kill` | clean; a pause of 851 ms | **invalid**; 772 | 0 |
| `split` | clean; 2,386 ms | clean; 1,164 | 1 |
| `mixed` | 1,471 misses; 4,022 ms | 12; 4,229 | 1 |
| `links-50ms` | 1.3 million misses; 5,206 ms | clean; 2,326 | 0 |
| `links-400ms` | 580,000 violations; 11,376 ms | clean; 2,337 | 0 |
| `links-and-kill` | 370,000 violations; 11,314 ms | clean; 2,911 | 1 |
| `fsync-1500ms` | clean; 1,174 ms | **invalid**; 1,248 | 0 |
| `two-slow` | clean; near objects paused for 4,164 ms | clean; **5,866** | 1 |
| `narrow` | 11.6 million violations; answers in 4,141 ms at p99 | 29,367; 268 | 0 |
| `undressed` | | 2 `stale`; the slowest login 538 ms | 0 |
| `dressed` | | clean; 519 | 0 |
| `ferry` | | clean; a pause of 1,388 ms | 0 |

And these had it one at a time. Its host was busy during the first three.

| run | 0.1.0 | 0.2.0 | steal |
| --- | --- | --- | --- |
| `quarter-10s` | clean; near pause 4,931 ms; normal after 1.6 s | **invalid**; 79,017 misses; 5,048; 11.2 | 95 |
| `city-less-detail` | | invalid; 217,760 misses, 2 `refused`; 4,986 bytes a second for a viewer | 108 |
| `concert-outfits` | never set up | invalid; 6.0 million misses; 20.7 cores | 54 |
| `no-parcels` | | clean; 11.4 cores | 6 |
| `parcels` | | clean; 10.4 cores | 1 |

The scoreboard's other runs were not made, for lack of time.

## What the changes gained and cost

Only the pool's rule was measured by itself. The rest are differences between whole releases, each beside the change that aimed at it.

| change | gain | cost |
| --- | --- | --- |
| [Predicted updates](predicted-updates.md) | An update takes 19% of the bytes in straight lines, 40% with wobble, and 45% with human motion. | Perhaps the 7% more CPU in the crowd of 11,000 |
| [Fewer packets](fewer-packets.md) | 28% of the packets among 64 servers. A change takes 56% of the bytes between servers, and hosts 59% of the CPU. | Probably the city's 10 ms of sight lag |
| [Liveness](liveness.md), and moving work off slow servers | Half the pause for a freeze or a cut. Slow links are clean. | None shown |
| [The allocator, and smaller structures](the-fronts-cpu.md#memory) | A quarter of the city's memory | None shown |
| [Work on the concert](where-the-concert-tips.md) | With 20,000 fans, state age is a third as long, and no change is refused. | More states are late. Both runs were invalid. |

## What these runs can't say

- **Why `kill` and `fsync-1500ms` were invalid.** Nothing was stolen, and the reasons weren't kept. Sharing the machine saved time, and may have cost these two results. `kill` was clean on 32 cores at ab3a93d2, with a pause of 582 ms.
- **Whether `quarter-10s` got worse.** No old server ran beside it, so the host is not shown to be the cause.
- **What parcels cost.** The run with them took 9% less CPU, which is noise three times as large as the goal.
- **Why `hiccups` and `two-slow` are worse.** Their last misses came with a busy host, which we suspected. These didn't.
