# Past runs

These are all the measurements that docs/testing/benchmarks.md held before [the scoreboard](scoreboard.md) began to write that page, after b2a2ed5. Words such as "newest" and "now" refer to that time.
Runs in slowed time here had only their clocks slowed, and not their threads. The scoreboard has [the current figures](../docs/testing/benchmarks.md).

## The newest runs

These are of `meridian bench city --servers 16 --seconds 15`, on a quiet EPYC with 32 cores. 0ad5e97 has sessions apart from views, the overload rules and all the new features.
It ran in turn with 50ae1f8, which has none of those. Every run was valid.

| | seeds | cores | MB | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- | --- |
| 50ae1f8 | 20270101 to 20270103 | 8.49, 8.42, 9.12 | 2,272, 2,323, 2,235 | 150, 148, 149 | none |
| 0ad5e97 | the same | 9.70, 9.56, 10.94 | 2,440, 2,386, 2,432 | 138, 133, 135 | none |
| 50ae1f8, `--tls` | 20270105 | 10.71 | 2,394 | 152 | none |
| 0ad5e97, `--tls` | the same | 11.76 | 2,490 | 146 | none |
| 0ad5e97, `--tls --attackers 20` | the same | 12.78 | 2,641 | 153 | 6 `stale` |
| 0ad5e97, `--tls --links internet` | 20270104 | 13.10 | 2,731 | 291 | 6 `stale` |

So the goals of 130 ms, and of no more CPU than 50ae1f8, are both **missed**: the medians are 135 ms and 14% more. Attackers add 9% to the CPU and 6% to the memory, within the goal of 25%, but
the goal of no violation is **missed** with them, and with distant players. We did not trace those twelve states.

## With distant players

These figures are from 1876b7e on a quiet EPYC with 32 cores. Each row is one valid run of `meridian bench` with `--seconds 20`. They come from before
[distant viewers' tick was shortened](real-networks.md#a-tick-of-100-ms-locks-step-with-the-movers), which should remove some of the misses under `internet`, and add to its CPU.

| run | goal | result | |
| --- | --- | --- | --- |
| `city --servers 16 --tls --links 120` | no violation | none; sight lag 216 ms at p99.9, 12.0 cores | met |
| `border --servers 4`, the same | no violation | none; 220 ms, 3.8 cores | met |
| `churn --scale 0.5 --servers 4`, the same | no violation | none; 216 ms, 1.7 cores | met |
| those three with `--links internet` | no violation | 3, 1 and 9 `late` or `leaked`; those that we read were [long grazing misses](distance.md#what-still-misses) | **missed** |
| `city --servers 16` on loopback | sight lag 130 ms at p99.9 | 132; 50ae1f8 had 149 | **missed** |
| | no more CPU than 50ae1f8 | 8.74 cores against 7.74 | **missed** |
| the same with `--links internet` | 1.3 times loopback's CPU | 9.89 cores, or 1.13 times; with `--tls`, on other seeds, 1.28 times | met |
| | mirrors within 10% | 7.1% larger on average, and the largest 9.8% | met |
| the same with `--stay` | no violation | 2 long grazing misses; 12.03 cores against 9.89, and 3.3 GB against 2.6 | **missed** |
| `city --servers 16 --tls --attackers 20` | no violation | 1 `late`, 1 `leaked` and 663 `stale`; no state was over 374 ms old | **missed** |
| | 1.25 times the CPU and memory | 11.80 cores against 9.09, or 1.30 times; 1.10 times the memory | **missed** for CPU |
| `concert --servers 8` | no worse than 50ae1f8, which had 37,245 `late` or `leaked` on 18.4 cores | collapsed; [one cause is fixed](arrivals.md), and no whole run has been made since | **not shown** |

The loopback rows and the two after them have seed 495508415, and the last two runs 636596748. [The journal](distance.md#afterwards) has the other seeds.

**Faults**, at b17bc17, with `--servers 6 --links internet`, for a minute each. Three or four runs shared the machine. A cell has the counts of `late`, `leaked` and `stale`,
the longest pause, and the seed. The goal is no violation and 3 s, or 5 s for a blackout. **Four of the 21 met it.** No run had a `flicker`, a `refused` or a wrong answer.

| plan | `border --scale 0.5` | `city --side 4` | `churn --scale 0.05 --witnesses all` |
| --- | --- | --- | --- |
| `kill` | 1; 1; 2. 4.2 s (1959296631) | 1; 1; 17. 4.9 s (906070760) | 0; 1; 0. 1.0 s (1616879518) |
| `pause` | 2; 3; 0. 5.4 s (3338820954) | none. 3.6 s (3968719882) | 26; 0; 0. 25.8 s (2605630396) |
| `partition` | 2; 1; 0. 5.4 s (568250277) | 5; 2; 0. 3.8 s (2545529688) | none. 2.5 s (2686324050) |
| `wipe` | 3; 2; 4. 4.4 s (2269602476) | 1; 2; 22. 7.8 s (2774216035) | none. 1.0 s (1931506405) |
| `rollback` | 3; 0; 10. 3.9 s (3125838012) | 2; 1; 119. 5.0 s (1211104218) | 1; 0; 0. 1.6 s (1550766173) |
| `blackout` | *invalid:* 1; 3; 0. 6.9 s (1412408094) | *invalid:* 0; 1; 0. 5.5 s (3499590064) | none. 3.4 s (3003502330) |
| `mixed` | 8; 12; 278. 5.5 s (3217119951) | 1; 2; 865. 4.6 s (2933577495) | none. 2.5 s (2060203895) |

Nearly all the `late` and `leaked` that we read lasted over 500 ms, as the grazing misses do in runs with no fault. One that begins near a fault counts as its pause: the 25.8 s are those of a
rider and its cargo. We have not told the other pauses apart from such misses. The `stale` that we read were 1 to 10 ms over their deadlines. Seven runs at once, at 1876b7e, overloaded the machine, and many were invalid.

**The same plans later**, at about da7e415, with the shorter tick and the overload rules. Each run had a machine of 8 cores to itself, with `--slow-time 2`.
A cell has the violations, the longest pause and the seed. **Five of these 12 met the goal**, and two more runs broke off because the bench's own port had been taken, which is mended.

| plan | `border --scale 0.5` | `city --side 4` |
| --- | --- | --- |
| `kill` | 1 `late`. 1.0 s (8833) | none. 1.0 s (8833) |
| `pause` | none. 3.9 s (8833) | none. 4.0 s (8833) |
| `partition` | none. 2.5 s (8835) | none. 2.5 s (8835) |
| `wipe` | none. 1.3 s (8835) | broke off |
| `rollback` | 1 `leaked`. 3.7 s (8836) | broke off |
| `blackout` | 2 `leaked`. 3.5 s (8836) | none. 4.3 s (8836) |
| `mixed` | 1 `leaked`. 5.7 s (8837) | 2 `late`. 4.5 s (8837) |

Each of those violations lasted from 0.6 to 1.8 s, and was between one pair of moving objects, like the long grazing misses.

The sections below are older, unless they name a later commit.

## Against the goals

Two kinds of 32-core virtual machine were used: a **Xeon** with AVX-512, and a slower **EPYC** without. The goals for cores assume
a [socket floor](#the-socket-floor) of 11,000 clients a core, and scale with it. The Xeon's was 10,278. The EPYC's has ranged from 6,700 to 10,240
with its host, so its scaled goals are rough.

| run | goal | Xeon, one run | EPYC, three runs | |
| --- | --- | --- | --- | --- |
| `city --servers 16` | 6.25 cores; scaled, 6.7 and about 8.7 | 7.49 | 7.99 to 8.57 | **missed**, but for the EPYC's when scaled |
| | 2.5 GB | 2.3 | 2.1 to 2.3 | met |
| `storm --servers 4` | 4 cores | 3.06 | 3.48 to 3.60 | met |
| `border --servers 4` | 3.5 cores | 2.62 | 2.85 to 3.12 | met |
| those three | no violation | none | none | met |
| | sight lag and state age 175 ms at p99.9 | 146 to 152 | 149 to 163 | met |
| | acknowledgements 150 ms at p99 | 118 to 125 | 120 to 127 | met |
| | 10 bytes an update | 7.3 to 7.7 | the same | met |
| `city --servers 16 --tls`, at f000ff8 | no violation, 1.3 times the CPU | none, 1.21 times | none, 1.06 to 1.14 times | met |
| `concert --servers 8` | no violation, 16 cores | [18 misses in a minute](#crowds), 17.2 cores | late in all three, 14.9 to 18.7 cores | **missed** |
| | 8 GB, 200 kB/s, no server over twice the mean | 3.5 GB, 121 kB/s, 1.1 times | 3.6 GB, 1.2 to 1.3 times | met |
| its owner, or its busiest view server, killed | no violation, 5 s | 2,168 and 130 misses; 5.0 and 5.2 s | | **missed** |
| the other crowds of 20,000 | no violation | three clean, two with 1 and 3 misses; the sudden one 2,155 | | half **missed** |
| twice the load that fits | nothing wrong, flat memory, normal in 5 s | nothing wrong; [on time in one run of two](#overload) | | half **missed** |
| 700,000 changes a second in one region | no violation | none; [not in every earlier run](#the-write-path) | | met with no slack |
| each plan of faults, on three workloads, at 3eda8d8 | no violation, 3 s | | [21 of 21](#faults-on-one-machine); 1.9 s | met |
| `city --servers 16 --faults kill` | no violation, 3 s | [none in three, 2.0 s](#faults-on-one-machine); late in a fourth, beside other runs | | met |
| growing, restarting and shrinking | no violation | [none](#operating-under-load) | | met |
| 1,024 full regions at rest on 8 servers, at c6a612c | 0.5 cores | 0.22 to 0.25 | | met |
| 256 servers on one machine | nothing wrong | nothing wrong, and [nearly on time](#operating-under-load) | | met |
| the whole world on 256 machines | no violation | | [overloaded on 128](#size) | **not shown** |

"Nothing wrong" means no `lost`, `two_owners`, `replayed`, `order`, `stream`, `wrong_state` or
`diverged`. That held in every run on this page that settled. Where a starved cluster never catches up, the bench
[can report those falsely](../docs/testing/benchmarking.md), and says so. The two such runs are marked.

**Conditions**, unless a section says otherwise. Each run is `meridian bench` with the arguments shown, with the server of f37a077, on an otherwise idle
machine, with the bots beside the servers. Runs are valid unless marked. Both machines have other tenants, so **compare figures only within a batch**.
On a quieter day the Xeon ran f000ff8's `city` on 6.5 cores and its concert on 15.1, cleanly. On this one, that same commit's concert took 16.7 to 17.4.

## Against the baseline

The baseline is **e02dc49**, the first commit that did the whole job. It and f37a077 ran in turn on the EPYC, with `--seconds 20`, on seeds 90417701 to 90417703.

| | cores | MB | sight lag at p99.9, ms | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- |
| `city`, baseline | 10.90, 11.39, 12.06 | 3,086, 3,099, 3,069 | 159, 137, 304 | 0; 0; 5, none, 955; 2,421; 446 |
| `city`, now | 8.43, 8.57, 7.99 | 2,279, 2,124, 2,160 | 151, 149, 149 | none |
| `storm`, baseline | 4.11, 4.22, 5.03 | 1,001, 935, 977 | 160, 152, 160 | none |
| `storm`, now | 3.60, 3.50, 3.48 | 760, 705, 720 | 163, 152, 152 | none |
| `border`, baseline | 3.29, 3.27, 3.56 | 980, 982, 996 | 136, 135, 134 | none |
| `border`, now | 2.90, 3.12, 2.85 | 790, 753, 742 | 150, 149, 149 | none |
| `concert`, baseline | 14.45, 13.93, 14.31 | 13,298, 6,747, 8,106 | 37,939, 5,341, 2,346 | 308k to 439k; 329k to 482k; 11M to 23M |
| `concert`, now | 18.20, 14.92, 18.65 | 3,622, 3,616, 3,554 | 512, 758, 307 | 104k, 213k, 7,159; as many; 2.0M, 4.7M, 115k |

By the medians, `city` takes 26% less CPU, `storm` 17% and `border` 12%, and each 23 to 30% less memory. `border`'s slowest thousandth is 14 ms later.
The concert takes *more* CPU than the baseline's, which didn't spread a crowd and fell seconds behind. The baseline's first concert was invalid and never caught up, so its bench
also reported `lost`, `two_owners` and `diverged`. Other tenants took most from our second round, in which 493 changes were `refused` too, and from the baseline's third.

The Xeon's runs in the first table were of 30 s, on seeds 3012025412, 129729787 and 3561767074.

**Where the CPU goes** (`perf` on the Xeon, with builds beside it; `city` at a5fa195, and a concert of 10,000 fans on 4 servers at 2252dd4):

| | `city` | `concert` |
| --- | --- | --- |
| the kernel, for clients' sockets | 31% | 25% |
| looking, rationing and writing frames | 19% | 39% |
| taking feeds into the mirror | 8% | 10% |
| reading changes, and carrying them to regions | 10% | 7% |
| hosts and disks: regions, Raft, links, fsync | 29% | 13% |

No function has over 5%, and most of the time is spent waiting for memory. [The journal](cold-memory.md) follows the bottleneck to here, and
weighs a longer tick.

## Crowds

**The concert with all 20,000 fans is at the edge of what one machine can do.** With the bots it keeps about 25 of the 32 cores busy. On the Xeon
from none to a hundred states in a million are late. On the EPYC many are. These are Xeon runs with `--servers 8`, of 20 s unless they say otherwise.
The plot and the first table are of f000ff8.

![Server cores, bytes sent and visible pairs, against the number of fans](concert.svg)

| `concert --fans` | seed | visible pairs | cores (the busiest) | MB/s sent | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 2069732670 | 15M | 3.62 (0.77) | 260 | 152 | none |
| 5,000 | 53545776 | 31M | 4.82 (0.77) | 360 | 154 | none |
| 10,000 | 1828624797 | 87M | 7.99 (1.25) | 670 | 160 | none |
| 20,000, for 60 s | 294672539 | 276M | 15.10 (2.32) | 1,690 | 175 | none |
| the same, just before, with builds on the same cores | 294672539 | | 13.77 (2.19) | 1,530 | 1,262 | 331k `late`, 349k `leaked`, 8.6M `stale`, 138k `refused` |

From 10,000 fans to 20,000 the CPU grows 1.9 times, against a goal of 2.5. No server took over 1.25 times the mean at 20,000, and no viewer
got over 155 kB/s at this commit. The concert was also clean at 98d1763 less a few tidyings (10 s) and at 8dc8916 (20 s).

| at f37a077 | seed | cores | sight lag at p99.9 | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- |
| `concert`, 60 s | 4206384683 | 17.15 | 205 | 0; 2; 16 |
| `concert`, 10 s | 2679499134 | 17.21 | 188 | none |
| `concert`, in turn with the next row | 66121 to 66123 | 17.83, 18.06, 17.58 | 241, 273, 215 | 177, 930, 41; as many; 2,122, 22,963, 109 |
| *the same at f000ff8* | the same | 17.43, 16.65, 16.70 | 232, 193, 196 | 77, 0, 13; as many; 1,171, 0, 10 |
| `concert --fans 10000` | 4059012260 | 7.91 | 157 | none |
| `crowd-spot` | 376937361 | 12.49 | 160 | 0; 0; 3 |
| `crowd-stacked` | 3743417897 | 11.16 | 154 | none |
| `crowd-border` | 1754163635 | 11.76 | 158 | none |
| `crowd-corner` | 101204472 | 12.25 | 160 | none |
| `crowd-several` | 569529886 | 8.19 | 151 | 1; 0; 0 |
| `crowd-sudden`, 60 s | 2560890714 | 11.65 | 238 | 445; 62; 1,648 |
| `concert`, its owner killed for good | 3293444184 | 16.91 | 245 | 164; 234; 1,770; a pause of 5.0 s |
| `concert`, its busiest view server killed for good | 934554342 | 16.45 | 219 | 9; 5; 116; a pause of 5.2 s |

So **on one full machine the concert is about 5% dearer than at f000ff8, and later**. Most of that is the price of [coping with slow machines](slow-machines.md).
At f000ff8, on the quieter day, the five shapes and both kills were clean, with pauses of 3.2 and 3.4 s, and so was `crowd-sudden --fans 16000`.
At 4adbfe4 the kills had 0 and 4 misses, and the sudden crowd 22.

The kills are plans of one step, such as `{ at_s = 2, do = "kill", to = "busiest-owner" }`. **A server's return into the full concert is not clean.** The plan `kill`
starts it again after 7 s, and every such run had misses around the return. The last had 112; 163; 4,501 (4adbfe4, `--seconds 14 --seed 203438080`).

**The sudden crowd** brings 2,000 fans a second. Near its end each is sent about 13,000 enters, and as many viewers are sent the newcomer: 52 million
enters a second, of about 50 bytes. With the updates that is 4.2 GB/s through the loopback, twice the most that we have measured for any length of time.
By the same arithmetic 16,000 fans peak at 2.9 GB/s, and they held. So the bytes are a likely limit, but not a proven one. We didn't try the sizes between.

### The concert in slowed time

These are rehearsals in [slowed time](../docs/testing/benchmarking.md#slowed-time) on machines of 8 cores, one run each, of 6 to 60 s. The machines differ by up to two times in speed, so cores can't be compared from row to row.
In slowed time a front seldom lends its frames to other threads, so its busiest thread is higher than at full speed, where it was 0.70.

| run | slowed | seed | violations | sight lag at p99.9, ms | cores | the busiest thread |
| --- | --- | --- | --- | --- | --- | --- |
| `concert --servers 8`, 60 s | 5 | 457229143 | none | 135 | 17.1 | 0.82 |
| with `--faults kill`, three kills and returns | 7 | 4034686298 | none, and a pause of 2.7 s, but the bots fell behind | 131 | 19.2 | 1.16 |
| `crowd-sudden --fans 20000 --servers 8` | 6 | 1683305571 | none | 204 | 12.9 | 0.95 |
| `stampede --servers 8` | 8 | 1374143421 | 1 `leaked`, of 529 ms | 132 | 24.9 | 1.21 |
| `concert --fans 30000 --servers 16` | 14 | 334149890 | none | 134 | 37.6 | 1.68 |
| `concert --side 16 --servers 64 --links internet` | 20 | 2184474477 | 1 `late` | 284 | 57.3 | 1.17 |
| the same with `city`, for comparison | 20 | 4197836862 | none | 287 | 58.6 | 1.01 |
| `concert --side 8 --servers 32 --faults kill`, the owner killed and back | 11 | 721579062 | 1 `stale`, as it returned, and a pause of 1.4 s | 132 | 37.2 | 1.19 |

**The goal that no thread is over 60% busy is missed.** In every run the busiest is a front. [The owner's host](feed-tree.md) takes 0.4 to 0.7.
`--fans 50000` and the world of 256 servers have not been run with this design.

**Spending the budget.** These three runs of `concert --servers 8` show what `--serve-arg=--spend-budgets` buys and costs.

| | seed | the median fan's distant objects come every | state age at p50 | updates a second | cores | violations |
| --- | --- | --- | --- | --- | --- | --- |
| without it | 1299631051 | 1.5 s | 785 ms | 195M | 18.9 | none |
| with it, on the same machine | 2744556769 | 0.5 s | 286 ms | 471M | 24.2 | none |
| with it, on a machine that was nearly full | 2303539512 | 0.5 s | 309 ms | 461M | 29.7 | 9 `stale` |

The busiest viewer averaged 234 and 250 kB/s over those runs of about 10 s. Enters never wait for the budget, so one new set of 650 kB shows in so short a mean.

**At full speed, the concert still doesn't fit one busy machine.** On an EPYC of 32 cores that it shared with the bots, both this design and the baseline were far behind, on seed 1811911:

| | seconds | `late` a second | `refused` | sight lag at p99.9 | state age at p99.9 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 50ae1f8 | 20 | 6,600 | 60,757 | 1,395 ms | 9.9 s | 18.3 |
| 939cdf4 | 30 | 7,000 | 5 | 754 ms | 28 s | 18.2 |

**On separate machines it has not held either.** `concert --side 8`, with TLS and a real round trip of 40 ms, was tried three times. On 12 servers the fronts were full. On 26 servers on 13 machines, it had not recovered 35 s after a power loss on
the crowd's owner. With 10,000 fans and no fault (seed 331590368) it was seconds behind, lost 825 avatars, and had 14,829 `flicker`. Those came every 7.5 s, which is when regions delete avatars that have gone silent, so we take them for
those deletions. [Later, smaller runs](avatar-expiry.md#was-this-the-flicker-of-the-overloaded-runs) bore that out. Each server's machine had retransmitted about 600,000 segments by then, and all the fans were behind four tunnels, so the network was too narrow to say much about the servers.

## Faults on one machine

Each of `kill`, `pause`, `partition`, `wipe`, `rollback`, `blackout` and `mixed` ran for 60 s on `border --scale 0.5`, `city --side 4` and
`churn --scale 0.05 --witnesses all`, with `--servers 6` and fresh seeds: three at a time on the EPYC, at 3eda8d8. **All 21 runs were valid, with no violation**, through 108 faults.

| longest pause, s | `kill` | `pause` | `partition` | `wipe` | `rollback` | `blackout` | `mixed` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| faults in a run | 5 | 5 | 8 | 5 | 5 | 2 | 6 |
| `border` | 1.3 | 1.8 | 1.8 | 0.9 | 0.9 | 3.7 | 1.8 |
| `city` | 1.0 | 1.9 | 1.8 | 0.9 | 1.3 | 3.2 | 1.8 |
| `churn` | 0.8 | 1.7 | 1.7 | 0.8 | 0.8 | 2.8 | 1.7 |

At 4d6f608, `partition` and `mixed` were repeated: all six runs were clean, with pauses of up to 1.8 s. So was the whole `city --servers 16 --faults kill --seconds 36 --seed 430418055`
on the Xeon, with a pause of 1.3 s. **On the EPYC, which ran it first, it had 19 `stale`** just as a killed server was started again, and a pause of 4.6 s. That machine's cores
waited 11 s in all for their host, but we haven't shown that this was the cause.

At f37a077 that run had 12 `late`, 21 `leaked` and 2,008 `stale` (seed 2242586901), while two surges shared the Xeon. With the machine to itself, that seed and 77120451 and 77120452 were
clean, with pauses of 1.3, 2.0 and 1.3 s. So was f000ff8, in turn with it.

## Half an hour

`city --side 2 --servers 3 --seconds 1800 --witnesses 12` (about e2573d3, seed 1556567624), on three cores of the Xeon
while builds and other runs used the rest, and the same disk. It checked 45 million changes.

The servers' memory stayed between 144 and 151 MB, sampled every five minutes. Disk use rose and fell with each purge, up to 381 MB, with no rising trend.
Sight lag was 140 ms at p99.9. Two states were `stale`, by 3 and 10 ms, at one moment and for one viewer. We didn't find why. An earlier half hour of
`--side 3` (50a31fb) was level too, with one bad patch of 7 s.

## Overload

These are single runs of `city --servers 16 --links internet --server-load 60 --faults PLAN` at b788949. The goals are a last miss and a pause of at most 5 s, and at most 1.5 times the usual memory.
[The journal](overload-rules.md#results) explains the columns, and has the other faults and what was not run.

| plan | last miss, after the end | end of the trouble that began in it | longest pause of a near object | memory, against the usual | acknowledged for each core, against the usual | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `squeeze:0.5:10` | **10.0 s** | 1.0 s | 2.0 s | 1.06 | 190% | 1 `leaked` |
| `squeeze:0.5:30` | 2.2 s | 2.2 s | 2.1 s | 1.09 | 199% | none |
| `squeeze:0.25:10` | 3.6 s | 3.6 s | 4.3 s | 1.04 | 358% | none |
| `squeeze:0.25:30` | 2.7 s | 2.7 s | 4.5 s | 1.09 | 376% | none |
| `squeeze:0.125:3` | 1.7 s | 1.7 s | all 3 s | 1.02 | 346% | none |
| `squeeze:0.125:10` | **7.1 s** | 3.0 s | **7.5 s** | 1.04 | 585% | 2 `stale` |
| `squeeze:0.125:30` | **6.2 s** | 3.3 s | **22.9 s** | 1.10 | 664% | 1 `late` |

![Recovery against the depth and length of a squeeze, under the old rules and the new](recovery.svg)

The runs below are from before the present rules for overload.

`surge --servers 4 --server-cores 2 --seconds 160` has twice the load that fits, for two minutes. In none of these runs was anything wrong.

| commit | seed | MB | `late`; `leaked`; `stale`; `refused` | |
| --- | --- | --- | --- | --- |
| f37a077 | 980077965 | 1,397 | 2,604; 9,143; 115k; 1.1M | |
| f37a077 | the same | 1,370 | none | Memory stayed between 1.06 and 1.19 GB through the surge |
| about 4adbfe4, beside it | the same | 1,334 | 3,325; 9,860; 263k; 768k | Normal 9 s later than it should be |
| 4adbfe4 | 285938268 | 1,188 | none | No election |
| 4d6f608, on the EPYC | 3035832222 | 1,700 | 7,599; 15,975; 253k; 2.4M | 151 sessions lost their avatars, which [is mended](the-door.md) |

So memory stays flat, but **being normal within 5 s is a toss-up**: writers' backlogs have to be worked off first. At four times the load (`--scale 0.7 --server-cores 1 --seconds 100 --seed 11`, 4adbfe4) no
avatar was lost either. With three cores, all of three runs were normal in time, where before [that work](backlogs.md) they took 11 to 19 s (eb3e6b4 against 98d1763, seeds 640511 to 640513).

**Many servers that are all short of cores do worse** than these four. [The journal](whole-world.md) has those runs: they took 22 to 31 s to go quiet, and sometimes over a minute.

### The write path

*Before* is 98d1763, and *after* is eb3e6b4 with bb26553, 64a1f12 and b95acdb. They ran in turn on seeds 640511 to 640513, for 15 s each, on 22 cores of the EPYC. Host and disk threads' cores are from /proc.

| | | all cores | hosts and disks | sight lag at p99.9, ms | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- | --- |
| `city --servers 16` | before | 9.50, 9.16, 9.65 | 3.37, 3.24, 3.27 | 150, 147, 176 | none |
| | after | 8.33, 8.38, 8.44 | 2.35, 2.41, 2.41 | 149, 148, 150 | none |
| `storm --servers 4` | before | 4.03, 4.31, 4.76 | 1.56, 1.66, 1.80 | 151, 157, 163 | none |
| | after | 3.59, 3.75, 3.43 | 1.12, 1.15, 1.03 | 154, 154, 155 | none |
| `border --servers 4` | before | 3.25, 3.49, 3.65 | 1.09, 1.15, 1.18 | 138, 146, 144 | none |
| | after | 2.85, 3.37, 2.66 | 0.72, 0.83, 0.66 | 149, 154, 150 | none |
| `stampede --fans 200 --scale 1.4 --servers 8` | before | 8.43, 7.90, 6.12 | 3.28, 2.81, 2.38 | 498, 459, 12,608 | 20k to 106k; 23k to 117k; 2.8M to 6.0M |
| | after | 7.20, 7.09, 7.40 | 2.24, 2.23, 2.27 | 242, 214, 220 | 66, 3, 12; 95, 1, 13; 2,077, 222, 2,794 |

That `stampede` moves 70,000 objects and 200 fans in one region ten times a second, with a city around them: 841,000 changes a second in all.
The third run before fell 11 s behind. With a smaller city, `--side 2 --servers 6 --seconds 20`, at 3eda8d8 on those twelve shared Xeon cores:

| seed | changes a second | cores | sight lag at p99.9, ms | acknowledgement p99, max | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- | --- |
| 730411 | 737k | 3.80 | 179 | 98, 214 | none |
| 730412 | 737k | 4.09 | 184 | 103, 199 | none |
| 730413 | 737k | 4.52 | 216 | 128, 320 | 51; 40; 8,996, all within 2 s |
| 1825064559, at f37a077 on the idle Xeon | 737k | 3.52 | 170 | 89, 193 | none |

So **one region carries 700,000 changes a second, but with little slack**, and not every run is clean. With all 20,000 fans as well (`stampede --servers 8 --seconds 15`,
4d6f608, EPYC) it was late throughout: 231k `late`, 269k `leaked` and 5.1M `stale`.

### Operating under load

| | commit | longest pause | `late`; `leaked`; `stale` |
| --- | --- | --- | --- |
| `city --side 4 --servers 4 --faults lifetime --seconds 170`, beside other runs | 75357e8 | 0.89 s | 1; 3; 535 |
| the same, alone | 50a31fb | 0.95 s | 3; 8; 975 |
| the same, alone | 91c475b | 0.87 s | none |
| the same, alone on the Xeon, seed 3386777529 | 4d6f608 | 0.85 s | none |
| the same, beside two surges, seed 3487885746 | f37a077 | 1.3 s | none |
| `city --side 4 --servers 6 --faults kill --seed 3100466201`, 60 s, beside other runs | 75357e8 | 0.94 s | none |
| with `--faults mixed --seed 2153188241` | 75357e8 | 2.06 s | none |
| `city --side 32 --scale 0.03 --servers 256 --seconds 15`, invalid | 75357e8 | | 1,288; 1,310; 237k |
| with `--faults kill --seconds 24`, invalid | 75357e8 | 5.6 s | 114; 82; 8,449 |
| the same two on the Xeon: with no fault, valid | f000ff8 | | 0; 0; 3 |
| with kills, invalid | f000ff8 | 4.8 s | 3; 1; 114 |
| the same, invalid, seed 235399682 | f37a077 | 5.0 s | 20; 16; 3,237 |

The 256 servers share one disk. At f000ff8 they took 22 cores and 7 GB, and sight lag at p99.9 was 186 and 218 ms.

## The index

    cargo run --release -p meridian-benchmarks -- index city --seed 32 --patience-s 8

Each index gets the same changes for 60 ticks of 100 ms, and must say what entered and left every
viewer's set at every tick. A digest of each viewer's answer at each tick is compared, and any
difference fails the run. Any workload will do, or `--script DIR`.

Milliseconds a tick on one thread, and in brackets megabytes of heap:

| index | `city` | `storm` | `border` | `concert` |
| --- | --- | --- | --- | --- |
| **edge index** | 32 (108) | 8.1 (25) | 9.5 (34) | 103 (228) |
| point grid | 91 (104) | 25 (21) | 30 (35) | 1,010 (1,134) |
| point grid, keeping no sets | 33 (30) | 10.1 (7) | 8.1 (9) | 70 (15) |
| R-tree (`rstar`), keeping no sets | 350 (39) | 48 (10) | 57 (12) | 340 (21) |
| brute force | 23,500 (17) | 1,460 (4) | 2,070 (5) | 15,500 (9) |
| *enters and leaves a tick* | 61,000 | 17,000 | 37,000 | 563,000 |

**The goal** was twice a tuned point grid's speed on `city` and `concert`, and no slower on the
others. Against the usual point grid it is met: 2.9, 3.1, 3.1 and 9.8 times. Against the grid that
keeps no sets it is missed. That one is about level on the first three, takes a third less time on
`concert`, and uses far less memory.

It also does less. It finds the objects whose boundary is near a viewer, and applies the rule to
them before the tick and after it. That answers this benchmark's question, but a server must also
know which visible objects changed, and serve viewers that skipped ticks. The edge index's figures
include the upkeep for both. We have not built a server on that grid.

**The rivals** have those of the edge index's tricks that fit them.

- The point grids have a grid for each size class, rebuilt by counting sort, with moving and
  resting objects apart. An AVX-512 filter comes before the exact rule. On other processors they
  fall back to plain loops, and the race is less fair.
- The R-tree holds padded boundaries, so that most moves cost it nothing.
- In all three, viewers that stand together share one search.
- Before each run their knobs (group size, class ratio, row height, padding) are tuned on that very
  workload. The edge index keeps a server's settings.
- Brute force is the plain rule for every pair, with no SIMD.

**Conditions.** Commit 85e04ed, one run each, on a 32-core Xeon virtual machine with AVX-512. The
machine was overloaded with builds and tests. Times are the thread's CPU time, which leaves out
waiting but not shared caches: under different loads, the same code's times differed by up to 70%.
So trust the large ratios, and not the small.

An index stops once it has had 8 s. So the R-tree ran 23 ticks of `city` and 24 of `concert`, and
the point grid 8 of `concert`. Brute force ran 6 ticks of `storm`, 4 of `border`, and one each of
`city` and `concert`. The tests run all five for 45 ticks on seven smaller workloads, `churn`
among them.

Run again at f000ff8 on the idle Xeon (`--seed 61 --patience-s 4`, the four side by side), the edge index took 29.8, 8.4, 10.0 and 99 ms. The point grid took
88, 17.2, 29 and 970, and the one with no sets 26.4, 6.7, 7.5 and 71. So the verdict stands, and the grid with no sets is now ahead on all four.

On an AMD EPYC with no AVX-512, where the rivals fall back to plain loops (75357e8, `--patience-s 3`, beside
other runs), the edge index took 37.5, 11.4, 11.7 and 92.5 ms. The point grid took 285, 36, 59 and 1,426, and the one
with no sets 116, 19, 31 and 272. We stopped the `concert` race before its answers were compared.

## View servers without their sockets

    cargo run --release -p meridian-benchmarks -- view city --servers 16 --seconds 10 --seed 31

This is what the index, the rationing and the frames cost, summed over all servers. They take turns
on one thread, in virtual time. One viewer in a hundred is decoded and held to brute force.

| | `city` | `storm` | `border` | `concert` |
| --- | --- | --- | --- | --- |
| servers | 16 | 4 | 4 | 8 |
| **cores** | 1.09 | 0.48 | 0.43 | 4.86 |
| taking in changes | 0.26 | 0.22 | 0.11 | 0.61 |
| preparing cells | 0.26 | 0.07 | 0.09 | 0.60 |
| writing frames | 0.57 | 0.18 | 0.24 | 3.65 |
| million updates a second | 48 | 28 | 34 | 184 |
| frames' bytes an update | 7.6 | 7.3 | 7.5 | 9.0 |
| the busiest viewer's kB/s | 87 | 115 | 84 | 149 |

These are single runs of commit bd6007b, on the same overloaded machine. They leave out notices,
the first logins, and objects joining or leaving a mirror. A viewer that changes server logs in afresh.

## Decoding in each SDK

    scripts/decode --seed 4111

This computes the frames of a full concert with the servers' own view code, and picks the viewer that sees most: about 20,000 objects, with 108 kB and 11,700 enters, updates and leaves
a second. It plays 20 s of them to each SDK, in real time and over a plain WebSocket. A handler reads every event, and its checksum must be right. The time is that of all the program's
threads and processes. C and C# poll 60 times a second, and always keep up their interpolation.

The figures are **milliseconds of CPU a second**, so 10 is 1% of a core. They are for seeds 4111 to 4113 on the EPYC, *while other work kept its load at 50 to 100*.
None was taken on a quiet machine. The second column takes off what the same program uses when its messages have no frames.

| | the whole program | the frames alone | the goal |
| --- | --- | --- | --- |
| C | 13.2, 13.4, 12.6 | 9.1, 9.5, 8.8 | 10: **met** for the frames, with no slack |
| C#, on Mono | 18.8, 18.3, 19.8 | 12.7, 12.5, 13.8 | 10: **missed** |
| TypeScript, in Chromium | 60, 54, 55 | 35, 29, 31 | 50: **met** for the frames |
| the same, with an `Interpolator` | 99, 89, 87 | 71, 66, 65 | 50: **missed** |
| C, and every object's pose 60 times a second | 39, 36, 34 | 35, 32, 31 |  |
| C#, the same | 44, 46, 48 | 37, 39, 43 |  |
| TypeScript, the same | 952, 939, 861 | 906, 893, 820 | It can't keep up |

Counted as whole programs, all three miss their goals. A viewer that used all of its 200 kB a second would cost nearly twice as much.
In a browser, ask only for the poses of what you draw. [The journal](engines.md) says where the time goes.

## The socket floor

    cargo run --release -p meridian-benchmarks -- floor --clients 1172 --frame-bytes 2400

One thread reads ten 48-byte inputs a second from each client, writes each ten ready-made frames,
and does nothing else. The clients are other processes, over loopback TCP. Give it the viewers of
one server and a tenth of a viewer's bytes a second, and it says what no server could beat here.

| clients | frame | clients a core: median, and range of three |
| --- | --- | --- |
| 1,172 | 2.4 kB | 9,910 (9,430–11,430) |
| 4,000 | 2.4 kB | 9,300 (8,850–10,230) |
| 4,000 | 13 kB | 7,780 (7,590–9,570) |

These are 3 s runs of commit 07b184e on the same machine, with a few builds beside them.
[The journal](socket-floor.md) compares this loop with tokio tasks and with io_uring.

## On real networks

What a player gets in `city --side 4` with TLS, on four servers (1df0416). Times are in milliseconds, and the deadline is 250. *Tuned* servers have [two TCP settings](../docs/operating/operations.md#tcp-for-distant-players).
No run gave a wrong answer. A teleport's time is until its last object has come, and the nearest 200 come first.

| round trip | link | MTU | servers | state age: p99, p99.9 | teleport: median, slowest | deadlines |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | | 60,000 | default | 166, 174 | 89, 163 | kept |
| 40 * | | 1,500 | default | 150, 166 | 126, 240 | 2 missed, and none since the tick was shortened |
| 80 | | 60,000 | default | 187, 200 | 133, 220 | kept in two runs, and 157 missed in a third |
| 80 | | 1,500 | default | 190, 204 | 212, 300 | missed by teleports |
| 80 | | 1,500 | **tuned** | 191, 209 | 134, 241 | **kept in all three runs** |
| 120 * | | 1,500 | default | 191, 208 | 283, 440 | missed by most teleports |
| 120 * | | 1,500 | tuned | 191, 207 | 165, 210 | 41 missed |
| 80 * | 5 Mbit/s | 1,500 | default | 167, 187 | 219, 349 | missed by teleports |
| 80 * | 5 Mbit/s | 1,500 | tuned, `initcwnd 40` | 163, 185 | 166, 254 | missed by teleports, barely |
| 80 * | 0.5% loss | 1,500 | default | 203, 300 | 327, 925 | about one state in 200 is late |
| 80 * | 0.5% loss | 1,500 | tuned | 196, 299 | 130, 406 | the same |
| 80 * | 0.5% loss | 1,500 | tuned, BBR | 201, 303 | 131, 295 | the same |

Each row is one run, or the worst of three. In those with a star only the 200 witnesses were far away, so most states had a shorter way to come. The machines were virtual,
and **the tunnels that joined them and added the delay used their CPU**. [The journal](real-networks.md) has every run, with its seed.

## On separate machines

**Later correction:** these machines were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given here are our guesses of the time.

These ran on virtual machines (AMD EPYC) joined by user-space tunnels, with round trips of about 2 ms and
a three-member etcd. Each server had a machine of 4 cores, unless it says otherwise, and the bots had others.
**The tunnels use the same cores**: about half a core of each server's machine, which isn't counted as the server's.
**The hosts had other tenants**, and some machines lost a whole core or more to them, which the kernel reports
as *stolen*. Many of the misses came with that. Each figure is one run. We also made runs while [hunting bugs](collapse.md), which the journal has.

No run that settled had a `lost`, `two_owners`, `replayed`, `order`, `stream`, `wrong_state` or `diverged`. One that never did, `concert --side 16` with a power loss and
no limit on a team, reported 31,500 `lost` and 8,587 `diverged`, with 5 million changes still under way. We take that for [the bench's false alarm](../docs/testing/benchmarking.md), which we have
since produced on purpose, and which went once it waited longer (e22daa5). We can't prove it of that run.

### Size

`city`, timed for 35 s, with a power loss on one machine after about 20 s. CPU is from /proc, before the fault.

| | side 8 | side 16 | side 32, `--scale 0.25` | side 32 |
| --- | --- | --- | --- | --- |
| commit, seed | f37a077, 2165438710 | 45a78e9, 4000962580 | c6a612c, 208406780 | 7c70707, 3891621473 |
| servers; their machines | 16; 16 | 64; 64 | 256; 64 | 256; 128 |
| viewers; objects | 18,750; 250,000 | 75,000; 1 million | 75,000; 1 million | 300,000; 4 million |
| server cores | 7.6 | 33.0 | 55.2 | 203, which was all that they could get |
| **cores for 1,000 viewers** | 0.40 | 0.44 | 0.74 | |
| `late`; `leaked`; `stale`; `refused` | 0; 0; 5; 0 | 211; 233; 37,462; 0 | 6,917; 6,429; 341k; 156k | **overloaded**, and never checked |
| longest pause | 4.5 s | 5.1 s | 6.9 s | |

From 16 servers to 64, CPU per viewer rose 1.10 times, at 45a78e9. **The whole world logged in, and then fell seconds behind as soon as it moved.** Its machines were full, with two
servers and a tunnel on each, and it hadn't recovered 45 s after the last change. That run also showed [a cost that grew with the square of the world](whole-world.md),
which is mended (ebe3a49). It has not run since. It wants over 400 machines, and 250 is the most that we could get. So neither "no violation" nor
1.25 times the CPU is shown at 256 servers. The checker has been tried at that size, on 16 shifted copies of one history: it took 7 GB of disk, 19 GB of memory and 200 s on 8 cores.

**Side 16 at f37a077 was far worse, and invalid** (seed 675883521): its bots' machines were full, and 49 ms behind. Nothing was wrong, but it had 17,688 `late`, 24,110 `leaked`, 2.5M `stale` and 794k `refused`,
a pause of 14.6 s, and took 54.6 cores. [Slow clients had tripled the servers' mirrors](whole-world.md#slow-clients), which is a weakness of ours and not just of that run.

Side 8's five were under 6 ms late, by clocks that agreed within 4. At 45a78e9 it had one `leaked` and a pause of 1.8 s, on the same CPU. It was clean once (c1f6c23 with 354fa05, seed 1179556672, 0.37 cores for 1,000 viewers). At 0a3d24a sides 8 and 16 had 7,704 and 304,573 `stale`, mostly from
[a needless rebalance](separate-machines.md). On machines of 2 cores, side 8 overloaded its servers.

### The concert

**Sixteen machines of 4 cores carry all 20,000 fans, but late: the slowest hundredth of sightings miss the deadline.** Each run is `concert` with the arguments shown.

| | servers | commit, seed | cores | sight lag: p50, p99, max, ms | `late`; `leaked`; `stale`; `refused` |
| --- | --- | --- | --- | --- | --- |
| `--side 4`, 20 s | 16 | 7c70707, 1596676152 | 18.6 | 144, 272, 657 | 7,918; 9,094; 166,573; 1,468 |
| with `--fans 10000` | 16 | 7c70707, 995038326 | 11.0 | 104, 195, 436 | 132; 146; 740; 0 |
| `--side 4`, 30 s | 18 | c1f6c23 with 354fa05, 116515592 | 17.7 | 147, 323, 893 | 36,722; 36,062; 424,443; 0 |
| | 18 | 6aed6ac, 3459271736 | 16.9 | 320, 675, 1,654 | 433k; 472k; 6.1M; 13 |
| `--side 16` | 64 | 45a78e9, 4079069466 | | | 175k; 194k; 6.9M; 1.1M |
| with a power loss | 64 | about 7c83322 | | a pause of 14.9 s | 274k; 301k; 11.9M; 5.9M |

With 16 servers the limit is [the helpers' steps](slow-machines.md). With 64 it is [the owner's one thread](collapse.md), which feeds them all.

### Faults

Three clusters of six machines ran side by side, with a server on each and etcd on three of them.
Each cluster got the same 35 faults, 12 s apart, in a run of 432 s: 105 in all.

| times | fault |
| --- | --- |
| 4 | Power loss on one machine, which drops all that wasn't synced |
| 3 | Power loss on all six at once, one of them while every disk was slow |
| 3, 4 | A kill; a pause of 2 or 7 s |
| 9 | A partition: three of one machine, three one-way, two partial, and one into halves |
| 2, 2 | A wiped disk; a disk rolled back to a copy that was taken while the server ran |
| 2, 1 | A disk of 20 operations a second; a full disk |
| 3 | A clock that jumps, by +1 h, -2 h and -10 min, and stays wrong |
| 2 | Delay, loss and reordering, on one machine and on all |

The three blackouts, the split and the loss on all machines excuse their length and 5 s more. The
rest excuse 5 s.

The plan was the same each time, and the seeds fresh. Each cell is `late`; `leaked`; `stale`, and nothing was `refused`.
A run of the three checks about 100 million changes and 460 million sightings.

| attempt | commit | cores stolen from a machine, on average | `city --side 4` | `border --scale 0.5` | `churn --scale 0.1 --witnesses all` |
| --- | --- | --- | --- | --- | --- |
| 1, on 2 cores | 52daa14 | | not checked | not checked | not checked |
| 2, on 2 cores | 093acce with three fixes | | 3,878; 3,955; 274,608 | 8; 19; 3,191 | 235; 111; 1,344 |
| 3 | 0a3d24a | 0.16 | 1,326; 711; 213 | 8; 19; 2,106 | 4; 5; 0 |
| 4 | 6aed6ac | 0.56 | 89; 89; 19,618 | 11; 15; 1,404 | 14; 20; 88 |
| 5 | c1f6c23 with 354fa05 and 34d9df9 | 0.39 | 36; 39; 6,688 | **none** | 1,320; 1,011; 8,372 |

The seeds of the last were 415653941, 2940036434 and 70664288. From the third on, each cluster's bots had four machines
and not one, and each fault was logged at the moment that it was ordered.

1. A server [wouldn't start](bugs-found.md) after the first blackout, and the bench gave up.
2. Its fault log was up to 0.38 s late, and these are the counts with that corrected. As first checked, `stale` was 301,050,
   92,383 and 10,756. Most of `city`'s came from one slow recovery after a blackout, which hasn't recurred on 4 cores.
3. `border`'s misses were a second pause as a machine woke. Nearly all of `city`'s `late` and `leaked` were one teleport
   that took 360 ms, for no reason that we found. The `churn` miss that we traced was an object that three writers
   pull about ten times a second: for 5 s, every frame caught it in the same brief state.
4. The second pause again, since our first cure had missed [its cause](separate-machines.md).
5. **No waking caused a miss in `city` or `border`.** After a single machine's failure their oldest state was 2.5 s old at worst.
   But the deadlines were still not all kept:
   - Nearly all of `city`'s misses came in two bouts of under a second. The larger began 2 s after a killed server
     was started again, while another machine had 2.4 of its 4 cores stolen.
   - 98% of `churn`'s came with the full disk. That server ran on for 5.1 s after its disk was filled,
     so the failover fell outside the excuse. We count it all the same.
   - The rest of `churn`'s, about 200, were scattered, and we didn't trace them. One of its machines had a core stolen throughout.

## What grows with the cluster

A change goes to its region's three copies, and to the servers whose viewers it can reach. That doesn't
grow. But every server links to every other, sends it heartbeats, and tells it of each change of interest, which costs that one a look at
[128 objects a region](whole-world.md). These are idle
clusters with four regions a server, on one 32-core machine (AMD EPYC), at 75357e8, one run each:

| each server | of 16 | of 64 | of 256 |
| --- | --- | --- | --- |
| cores | 0.013 | 0.030 | 0.037 |
| sockets | 35 | 131 | 437 to 502 |
| packets a second | 369 | 1,227 | 1,461 |
| kB a second | 43 | 133 | 150 |
| MB of memory | 35 | 39 | 53 |
| *the embedded directory's cores* | 0.004 | 0.008 | 0.038 |

So the mesh adds 0.024 of a core to a server between 16 and 256. A server of the full city takes about
0.5, so **by extrapolation** CPU per viewer would rise by 5%. That leaves out that more of a large
world's servers have neighbours on all sides. From 16 servers to 64 [we measured](#size) 10%. With 256 servers and a quarter of the viewers it was 85%, since so little then shares each server's fixed costs.

The cost levels off because heartbeats slow down: beyond 67 servers they are 1.5 ms apart for each
server. **The price is the time to notice a failure, and that is what ends the design.** This table is
arithmetic on the constants in `mesh/src/mesh.rs`, and was not measured:

| servers | 64 | 256 | 1,000 | 4,000 |
| --- | --- | --- | --- | --- |
| between heartbeats | 0.1 s | 0.4 s | 1.5 s | 6 s |
| a broken link is bypassed within | 0.4 s | 1.2 s | 4.5 s | 18 s |
| a silent server is given up within | 0.8 s | 1.5 s | 6 s | 24 s |

Raft has its own heartbeats, so a region's failover doesn't slow down. But beyond about 130 servers a
broken link can cause an election before it is bypassed. And a server that takes on new ground, as it does
after a failure, can't trust its mirror of it until every server that isn't given up has answered. So we
expect the goal of 3 s after a failure to end at about 500 servers, and **the promise of 5 s at about 800**.
To go further, a server would have to link and subscribe only to those near it on the map. That isn't built.

The directory grows too, but would last longer. Each server writes and reads once a second, which took
[one core of etcd](directory.md) at 256. The map, then 55 kB, goes whole to every server at every edit.

## Against Colyseus

    cargo build --release && (cd benchmarks/colyseus && npm install)    # needs Node 22
    benchmarks/colyseus/compare 2 25577

Colyseus is the best-known open server with per-client views. Both play the same script, `city --side 2`
(1,172 viewers, 15,625 objects, 24,900 changes a second, a mean set of 539), for 20 s after the warm-up.
Both are judged by `meridian check`, and their CPU comes from the operating system. **Colyseus keeps nothing
on disk**, acknowledges nothing, and has no failover. Meridian's three servers fsync three copies.

Three runs each, in turn:

| | Colyseus | Meridian |
| --- | --- | --- |
| server cores | 3.14, 2.45, 2.50 | 0.47, 0.51, 0.47 |
| **viewers a core** | 374, 479, 470 | 2,470, 2,320, 2,490 |
| sight lag at p50, ms | 79, 81, 73 | 87, 86, 83 |
| sight lag at p99.9 | 166, 216, 170 | 145, 145, 145 |
| state age at p99.9 | 165, 213, 176 | 145, 146, 145 |
| memory, MB | 1,360, 1,430, 1,420 | 352, 345, 356 |
| violations | none | none |

So Meridian serves about five times as many viewers a core. Colyseus is a little quicker at the median,
since it has no commit to wait for. In its second run the bots were 25 ms late at p99, which is over our
limit of 20 for a valid run.

That is the largest city that Colyseus held on the eight cores that servers and bots shared. At side 3
(`compare 3 2233 1 --servers 12`, one run) it took 5.35 cores, its bots fell 43 ms behind, and it missed
the deadline. More cores would take it further, at about the same cost for each viewer. Meridian took
0.85 cores there, with no violation.

**How Colyseus is used** (`benchmarks/colyseus`; core 0.18.17, schema 5.0.34, the default `ws` transport):

- It scales by rooms, so each 128 m square has one, dealt over 8 processes. A room holds all that can be seen
  from it. The bots send each change to every such room, and pick their own rooms, at no cost to the servers.
- Each viewer has a real connection and a `StateView`, and gets 10 patches a second. A grid keeps the views
  to the exact rule. In a profile with 256 m rooms, our code took 19% of the time and Colyseus's encoder 46%.
- Fifty witnesses decode their patches, and the rest only read them. Meridian has its usual 200.
- We tried other rooms once each, on another seed. Nine, in nine processes, cost the same. Four rooms, or
  sixteen in four processes, missed the deadline. A single room filled its core and was 0.7 s behind.
- We did not try the uWebSockets transport. Writing to sockets was 16% of that profile.

**Conditions.** Meridian at 97f597f, Node 22.24, and 8 cores of a 32-core Xeon virtual machine. The machine
was shared: its other cores were busy with builds and tests, and Colyseus's cost for one script varied by
over a quarter.
