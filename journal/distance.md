# Players who are far away

## Problem

Until this entry, every figure was for clients on loopback. Real players are 20 to 200 ms from the datacentre, and
[the promise](../docs/guarantees.md) of 250 ms includes the network for round trips of up to 120 ms. Runs on separate
machines had shown a teleport taking 330 ms at a round trip of 40 ms, and visible objects leaving a set with no fault at all. No
test on one machine could see either, so we first made the tests able to.

- **`--links PROFILE`** delays every avatar's connection in the simulator, the bench and the audit, and charges three round trips for
  opening one. [The guide](../docs/benchmarking.md#players-who-are-far-away) has the profiles.
- **`flicker`** counts each leave that has no cause: the object was not deleted, and no version of it was out of sight. No fault excuses it.
- **`order`** now also counts an update to the version that the viewer already holds.

## Evidence

All of it is for the design of 50ae1f8, in which a viewer's socket is on the server that computes its view. A viewer that
moves to another server's part of the land is redirected, and has to open a new connection. The checker had the two new checks.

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
