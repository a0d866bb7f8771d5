# Overload

## Problem

Past capacity a server must slow distant objects, then refuse logins, then push back on writers, and
recover by itself. It has to know that it is overloaded without mistaking a pause or one bad moment
for it, and no remedy may itself keep the overload going.

## Options

**The signal.** CPU share says nothing when the server is confined or its neighbours are busy. What
viewers feel is whether steps come on time, so *strain* is the time spent with steps more than a tick
apart, or with 131,000 changes waiting, less twice the time spent keeping up. One late step counts for
200 ms at most. The three remedies begin at 0.8, 2 and 3 s of it.

**Pushing back.** `meridian bench stampede --fans 500 --servers 4 --seconds 10`: 604,000 changes a
second, most of them to one region. The logs were in memory, on 12 cores of a busy machine.

| design | acknowledgement p50 | p99 | memory |
| --- | --- | --- | --- |
| A heavy writer is read again only when all its changes are answered (two runs) | 720, 724 ms | 1,230, 1,110 ms | 1,966, 2,306 MB |
| **At most 16,384 changes are taken in a step, and the backlog is capped** (5c2ae74) | 73 ms | 232 ms | 1,459 MB |

**Staying up.** `meridian bench surge --scale 0.7 --servers 4 --seconds 60`, confined to few cores. The
surge needs about 4.4 (an estimate from the full scale). The two runs had different limits, so they show
what each design does and not how much better one is.

| design | cores | result |
| --- | --- | --- |
| A late step serves every viewer who has become due, and a host applies all that is committed | 1 | Hosts went silent for over 700 ms, lost each other 109 times, and had not settled 30 s after the end. On 3 cores at full scale it gave no result either. |
| **Under strain a step serves only its own fifth of the viewers; a host applies 1 MB at a time; a gateway's patience follows the round trip** | 2 | No server lost another. The first table held. Memory stayed near 900 MB, and rose to 1,270 as the refused logins came in. Normal again 6.3 s after the surge, against a goal of 5. |

The first design also grew to 9.8 GB at full scale on 3 cores, and had not recovered 210 s after the
writes stopped. The second (9635042) was then tried harder, one run each:

| `surge --servers 4` | cores | overload (estimate) | result |
| --- | --- | --- | --- |
| full scale, 160 s | 3 | 2 times | 1.2 to 1.5 GB through the surge. No server lost another. Normal 14 s after it |
| `--scale 0.5`, 30 s | 1 | 3 times | No violation |
| `--scale 0.7`, 30 s | 1 | 4 times, and over capacity even when calm | No server lost another, and the first table held. The backlog took 15 s |
| `--scale 0.7`, 40 s | 1, shared by mistake with a busy program | well beyond that | **It collapsed**: 239 losses of touch, 2.7 GB, and not read back 50 s after the end |

So there is still a load at which heartbeats are late, feeds start again from snapshots, and that work
keeps them late. [Backlogs](backlogs.md) takes the story on from here.

## Choice

The bold rows, in `crates/node/src/front/{strain,load}.rs`. Under the first remedy budgets fall to
40 kB/s, which still carries a crowded viewer's nearest objects. A viewer is owed states rather than a queue,
so a slow server just sends fewer frames, and writes come first.

## Wrong guesses

We took the first design's 720 ms for lack of CPU, and then for page faults. But no thread was full,
and keeping freed memory changed nothing. After one hiccup, the whole backlog was read in one step. It
then went through gateway, owner, followers and disk as one lump, each waiting for the one before,
which took about as long as the next lump took to gather. The lump also counted as strain, so the
remedy was never lifted. A backlog has to be taken in pieces for the path to stay a pipeline.
