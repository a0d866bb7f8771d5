# Players who are far away

## Problem

Until this entry, every figure was for clients on loopback. Real players are 20 to 200 ms from the datacentre, and
[the promise](../docs/concepts/guarantees.md) of 250 ms includes the network for round trips of up to 120 ms. Runs on separate
machines had shown a teleport taking 330 ms at a round trip of 40 ms, and visible objects leaving a set with no fault at all. No
test on one machine could see either, so we first made the tests able to.

- **`--links PROFILE`** delays every avatar's connection in the simulator, the bench and the audit, and charges three round trips for
  opening one. [The guide](../docs/testing/benchmarking.md#players-who-are-far-away) has the profiles.
- **`flicker`** counts each leave that has no cause: the object was not deleted, and no version of it was out of sight. No fault excuses it.
- **`order`** now also counts an update to the version that the viewer already holds.

## Evidence

All of it is for the design of 50ae1f8, in which a viewer's socket is on the server that computes its view. A viewer that
moves to another server's part of the land is redirected, and has to open a new connection. The checker had the two new checks.

### On real processes

`scripts/brief WORKLOAD --tls --links PROFILE --seconds 20 --seed 16`, once each, on a quiet machine with 32 cores. Every run was valid. Times are
in milliseconds. A mirror's size is in objects, as the mean over the servers and then the largest.

| workload | links | `late` | `leaked` | `stale` | `flicker` | sight lag, p99.9 | slowest teleport | cores | mirrors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `city --servers 16` | `local` | 0 | 0 | 0 | 0 | 152 | 122 | 10.5 | 30,935; 48,984 |
| | 40 | 25,883 | 27,003 | 7,021 | 0 | 332 | 332 | 8.8 | 29,032; 45,550 |
| | 120 | 27,992 | 28,965 | 361,594 | 0 | 826 | 826 | 9.5 | 28,737; 45,550 |
| | `internet` | 24,778 | 26,223 | 27,022 | 0 | 1,319 | 1,319 | 9.3 | 29,047; 45,551 |
| `border --servers 4` | `local` | 0 | 0 | 0 | 0 | 150 | 131 | 2.9 | 28,875; 30,981 |
| | 40 | 15,445 | 12,161 | 7,113 | 1 | 352 | 352 | 3.2 | 28,874; 30,975 |
| | 120 | 16,775 | 13,156 | 179,385 | 3 | 812 | 825 | 2.8 | 28,874; 30,978 |
| | `internet` | 12,575 | 9,874 | 31,693 | 0 | 1,272 | 1,272 | 3.4 | 28,874; 30,974 |
| `churn --scale 0.5 --servers 4` | `local` | 0 | 0 | 0 | 0 | 154 | 115 | 1.7 | 12,342; 13,460 |
| | 40 | 8,703 | 8,664 | 2,849 | 1 | 364 | 379 | 1.6 | 12,340; 13,456 |
| | 120 | 11,203 | 10,299 | 28,808 | 12 | 805 | 808 | 1.8 | 12,338; 13,449 |
| | `internet` | 8,859 | 8,447 | 7,281 | 8 | 965 | 1,290 | 1.6 | 12,338; 13,457 |

No other promise was broken, and no run had a fault.

- **The slowest teleport takes about 100 ms and six round trips.** That is why every workload fails at 40 ms.
- **The added delay matches a real one.** The city's slowest teleport at 40 ms took 332 ms here, and 330 on separate machines with that round trip.
  Its acknowledgements at p99 took 130 ms on loopback, 168 at 40 ms and 249 at 120.
- **Distance did not enlarge the mirrors** in these runs, and we saw no cost in CPU. The city's cores differ by a fifth between single runs, with loopback the highest.

### In the simulator

`simulate 20000000 --count 5000 --links PROFILE`. Each cell has the number of violations, and in brackets the number of runs that had any.

| links | runs that failed, of 5,000 | of those, runs with no fault | `late` | `leaked` | `stale` | `refused` | `flicker` | `order` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `local` | 50 | 0 | 0 | 0 | 0 | 0 | 110 (45) | 28 (10) |
| 40 | 917 | 239 | 1,705 (507) | 1,344 (389) | 1,839 (564) | 0 | 114 (60) | 35 (11) |
| 120 | 2,580 | 498 | 52,837 (1,999) | 6,563 (1,334) | 27,925 (2,171) | 0 | 81 (42) | 19 (11) |
| `internet` | 1,937 | 453 | 18,023 (1,377) | 2,947 (835) | 9,577 (1,431) | 226 (31) | 120 (53) | 38 (15) |

About one run in ten has no fault, so at 120 ms nearly all of those fail. No other promise was broken.

- **Flicker is there on loopback too**, in one run of a hundred, but only in runs with faults. With links it needs no fault: three such
  runs had it under each profile. Seed 20000804 with `--links 40` is one, and breaks nothing else.
- **A version is sent twice** with no fault in seed 20001133 with `--links internet`.
- **A login can take seconds.** In seed 20000074 with `--links internet`, one was answered after 1.9 s, with no fault.

### One server misses too

Runs with one server have no redirects, and they also fail with links. We looked at why with a temporary change to the
simulator, which gave every seed one server and no faults, and opened connections in two round trips in place of three. Each profile got seeds 0 to 1499.

- **A login spends a round trip too many.** The client waits for the server's Welcome before it sends its login, which
  therefore leaves after four round trips. The promise allows three. With the shorter opening making up for that, all 1,500 runs at 40 ms passed.
- **The server itself takes up to 140 ms.** When the writer and the viewer are both 120 ms away, the network takes 120 of the 250 ms, which
  leaves 130. At 120 ms, 308 of the 1,500 runs still had a `stale`. Of the 276 that we read, all but two were under 10 ms late, and the worst was 18.

## How the checkers read the promise

- **A round trip only lengthens deadlines.** The promise says that a login counts as scheduled three round trips after its time. Moving the
  truth itself would blame a server for showing an avatar sooner, as it can on a real network without TLS. So the checkers keep the
  scheduled time for every promise about safety, and start only the deadlines and the lags later.
- **All that a new session submits** counts from then, and not only its avatar's moves, since nothing can leave before the connection is open.
- **Jitter earns no time.** The checkers are told the round trip without it, so a player of `internet` at 120 ms has the plain 250 ms, with up to 125 ms of network.
- **Lags are not reduced** by the extra time that a distant client gets. So under `internet` a sight lag of over 250 ms need not be a violation.

## Afterwards

With sessions apart from views, at 1876b7e. The command is the same, on a fresh seed for each run, once each, on a quiet EPYC with 32 cores. Every run was valid,
and none had a `stale` or a `flicker`.

| workload | links | seed | `late` | `leaked` | grazing misses | sight lag, p99.9 | slowest teleport | cores | mirrors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `city --servers 16` | `local` | 636596748 | 0 | 0 | 1 | 134 | 71 | 9.1 | 24,958; 39,975 |
| | 120 | 3437869546 | 0 | 0 | 701 | 216 | 201 | 12.0 | 29,336; 48,286 |
| | `internet` | 1750352524 | 2 | 1 | 542 | 289 | 260 | 11.6 | 27,630; 49,478 |
| `border --servers 4` | 120 | 2816087498 | 0 | 0 | 4,405 | 220 | 220 | 3.8 | 32,588; 46,251 |
| | `internet` | 207938249 | 1 | 0 | 1,238 | 285 | 177 | 3.5 | 31,372; 39,274 |
| `churn --scale 0.5 --servers 4` | 120 | 3757607561 | 0 | 0 | 8,162 | 216 | 476 | 1.7 | 11,961; 13,520 |
| | `internet` | 783651885 | 8 | 1 | 2,235 | 287 | 496 | 1.8 | 11,677; 12,432 |

A teleport no longer waits for a connection. The checker counted no violation for `churn`'s slowest ones, and we did not look at which of its allowances applied.
Three choices were measured on the way: [the held set](held-set.md), [moving the socket](socket-moves.md) and [the tick](tick.md). The first crowd on the new design
[collapsed](arrivals.md).

## What still misses

Under `internet` a few pairs stay wrong for over 500 ms, and the promise counts each as `late` or `leaked`. The longer deadline of a distant client doesn't help,
since such a miss lasts as long as the pair keeps to the edge of sight. We read the first example of each kind in each run, and found two cases.

- **Two things move side by side at the edge of sight.** Each changes ten times a second. By the schedule, A always moves just before B, and every pair of places that
  this gives is in sight. But A is farther from the datacentre, so its move arrives after B's. For part of each 100 ms the cluster has B's new place and A's old one, and those are out of sight.
  A tick of 100 ms can fall in that part every time. A tick of 60 or 80 ms can't, unless that part is nearly the whole.
  Since these runs, every distant viewer [has such a tick](real-networks.md#a-tick-of-100-ms-locks-step-with-the-movers).
- **A player rides with cargo that a service moves.** A player 200 ms away is 100 ms behind the service, which is one whole change. So the cluster has the wrong pair nearly all the time, and no tick helps.
  A 13 cm object was missing from its rider's set for 22 s.

In both, each frame is exact for the accepted versions that it names. To pair places by the time that they were *sent*, a view would have to keep each object's recent versions and
show the world as it was when the slowest writer's changes left. That is up to 100 ms ago, for every viewer. A viewer at 120 ms has about 30 ms to spare, and the promise says that a distant
client must not make others later. Holding back only that client's own view would cost it 100 ms, and it is allowed only 40 more. So we did not build it.
A rider and cargo whose places are given relative to their vehicle would not have the second case.
