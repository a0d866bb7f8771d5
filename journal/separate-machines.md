# What only separate machines showed

## Problem

On one machine a burst costs little: loopback is quick, and idle cores are lent to whoever needs them.
On [machines of four cores](past-runs.md#on-separate-machines), bursts broke promises.
We found each by reading every server's counters once or four times a second, beside the checker's times.

1. **A rebalance that helped nobody.** Thirty seconds into every `city`, the planner moved about 30% of all
   regions: 20 of 64, and 79 of 256. No server was using a whole core. At side 8, 6,289 of the run's 7,704
   `stale` began in the six seconds that it took, most as servers took in up to 300 viewers a second each.
2. **A second pause when a machine woke.** State age rose from 160 ms to as much as 370. The woken follower
   acknowledged its queue of old entries, and the Raft library answered each acknowledgement with the region's
   whole snapshot: 17 copies, in a test. Leaders stalled on sending them. The woken server also passed on
   up to 51,000 changes that its former clients had long since sent elsewhere.
3. **A crowd deposed its own owner, for good.** `concert --side 16` on 64 servers never finished logging in.
   The owner's host thread took up to 1.3 s over one turn, so the region changed hands, and each new owner
   did the same. Our reading of it: clients that found the crowd's server slow raced others, and after three
   detours any server kept them. So dozens of servers mirrored 70,000 objects, and a new owner owed each
   a snapshot at once. We saw the long turns and the elections, and didn't count the mirrors.
4. **A crowd's owner had a full share of its viewers too.** Feeding a large team counted for nothing in its load.
   On 18 machines its commits took 50 to 110 ms, and everyone in the crowd waited for them.

## Options

Only the chosen ones were built.

| | chosen | rival, and why not |
| --- | --- | --- |
| 1 | Only a server with over a core's work gives up regions. Viewers move at 100 a second, not 500, unless their server is leaving. | Even out everything, a region at a time. It would never rest, and each move lengthens borders. |
| 2 | A follower gets one snapshot a heartbeat at most. A server that is just back hangs up on a client that it hasn't heard since before, with a redirect to itself. One that had stayed sends its changes again. | Read backlogs slowly. That would also slow the writers who are really waiting, after a region has stopped. |
| 3 | Snapshots may take 2 MB a tick. In a crowd it takes 30 detours to be kept, and a team has at most 16 servers. | Helpers pass the feed on to each other. That alone lifts the limit of 16, but adds a hop and a second way for a feed to break. |
| 4 | Each member past eight counts as load on the owner, a figure that we guessed. | Measure the host's real work. That would be better, and would change small clusters, which can't spare a server. |

A subscription that can't be afforded is simply ignored, since the mirror asks every 100 ms until it
is answered. The simulator's worlds are too small to run out of allowance, so we ran 200 seeds (from 7100000)
with one 4,000 times smaller. Two were late, and none was wrong.

## Choice

All four. These are single runs, on machines whose speed varies.

| | before | after |
| --- | --- | --- |
| 1. `stale` in `city` on 16 machines | 7,704 | none, though servers had got a quarter cheaper and the bots had more cores |
| 2. Oldest state in the second after a 7 s pause ends, in `city` and `border` | up to 369 ms | up to 223 ms |
| 3. The concert logs in | never, on 64 servers | in 18 s, on 18. On 64 [it took more](collapse.md) |
| 4. The concert's sight lag at p50, and `stale` | 320 ms, 6.1M | 147 ms, 424k |

## Wrong guesses

- **That the second pause came from viewers returning too soon.** The rest after an absence (0cd0f7b) was
  made for that. With it in place the pause was still there, and began at the waking itself.
- **That it came from the old backlogs.** They were the largest number in the counters, so we dropped them (27b07b7),
  and the next run paused just the same. With them gone, a leader's long turn stood out. We keep that change, but
  haven't shown that it is needed.
- **That bursts of arrivals lost packets.** Retransmissions did rise with them. The kernel's counters
  showed that nearly all were probes for a tail that hadn't been lost.

## A later correction: the machines were short of packets

We put the misses on separate machines down to stalls, uneven speeds and a want of cores. That was mostly a guess, since no run had counted packets.

Each of those machines carries about 30,000 packets a second, in and out together, whatever its number of cores. A viewer makes about 30. Round trips are 3 to 9 ms at half of the limit, and 25 ms at the limit. An idle machine does not stall, though machines differ in speed by 2.7 times.

Two loads on e1bf98cf separate the causes. Both were `city --side 16 --links 40 --wobble 20` with TLS, on 64 servers, with 1.6 million changes a second.

| viewers | server cores | missed deadlines | sight lag at p99.9 |
| --- | --- | --- | --- |
| 75,000, twice | 65, with a third of the machines' CPU idle | 11.6 and 6.3 million | 14 and 12 s |
| 7,500, with the other avatars played as objects | 33 | 76 | 172 ms |

Our earlier runs had 1,000 viewers or more on a machine, so they may have measured the same limit, and the bench called them valid. The bugs that they found were real. Their counts of misses say little about the servers, and the causes that we gave for those are unproven.
