# Planned moves: one thing at a time, and nothing dropped

## Problem

Growing, restarting and shrinking a cluster are no faults, so nothing about them is excused. A steady
city's oldest state is about 160 ms old, which leaves 90 ms for a move. The test is:

    meridian bench city --side 4 --servers 4 --faults lifetime --seconds 170

It first ran on a machine at a load of 50 to 100 on 32 cores, and then on a quiet one.

| what ran | never-broken promises | timing |
| --- | --- | --- |
| grow, restart, shrink, three times (one shortened) | kept | missed; two invalid, one beside a heavy job on the same disk |
| all of it, twice, on 16 crowded cores | **no verdict**: the world couldn't be read back | restarts took up to 55 s each |
| all of it, `--scale 0.25`, seed 434149168 | kept | **missed**: 26 late, 24 leaked, 2,774 stale, with a stall of 1 s as new servers took their regions |
| `--faults no-directory --scale 0.05`, seed 654271447 | kept | **missed**: 4 late, 5 leaked, 485 stale, by at most 54 ms |
| all of it, quiet, 75357e8, seed 1530769637 | kept | **missed**: 1 late, 3 leaked, 535 stale |

In both runs with no verdict, servers were destroyed while the rolling restart was still under way. In
the one that was watched, a region was still short of a copy when the second went, and stopped.

## Options

Reading the code and the servers' logs showed these. Each could be left or mended.

| what happened | what happens now |
| --- | --- |
| A draining server sent its viewers at once to servers that mirrored nothing yet. | Viewers follow a new map after a notice of 2 s. |
| A leader told its successor to stand, and after 100 ms went back to work. A successor that stood later had a short log, so it deposed the leader and lost, and the region waited for an election. | The leader repeats the order, and waits 500 ms. |
| A change of leader began just before an entry was due, and the successor saved its term before it asked for votes. | It begins in the lull after a commit. The successor asks while it saves, and counts the votes afterwards. |
| Commands that came between two owners were dropped, and sent again only after the new owner's snapshot. | The old owner passes them on, and the new one puts them in its first entry. Mirrors hear of a resignation only after 250 ms, so gateways never stop sending. |
| All new copies began in the same heartbeat, and so did changes of leader. | A server with up to 32 copies begins one of each in a heartbeat. |
| A region went to the first new voter that was ready, and then again to the right one. A drain made two maps, up to 400 ms apart. | A leader waits 3 s for the first choice. A drain makes one map. |
| A server mirrored all its new regions in one step. | It takes up to eight reviews over them. |
| A server back from a long pause or partition got regions and viewers while it was still catching up. | It rests for half as long as it was away, and at most 3 s. No lead is passed to a server that isn't open. |
| `/ready` went false on every server at each new map. | Once true, it stays so while the server is open. |

We measured with a short plan: four servers join, two or three restart, and four are drained. Every run
is the whole `city --side 4`, on eight cores of its own, but on a disk shared with builds. One run each.

| with | seed | oldest state | violations |
| --- | --- | --- | --- |
| none but the notice (753aa71) | 1358777261 | | no verdict: one hand-over took 17 s, and the run ended first |
| the new change of leader, and commands passed on | 1358777261 | 256 ms | 77 stale, as the new copies began |
| and paced copies, and 10 ms slots (b754718) | 2085056312 | 186 ms | none |
| and the rest after an absence | 1032388808 | 220 ms, at the drain's first map | none |
| and one map for a drain, and mirroring by degrees (8d449c9) | 1032388808 | 212 ms, as the drained viewers moved | none |

## Choice

All of them. Over 51 changes of leader, the new owner led 6 ms after the old one stopped at the median,
and 15 ms at worst. A restart takes about 8 s, and growing or shrinking 4 s.

The runs on the shared machine, here and in the last three rows above, used the optimised `dev` build.

| what ran | where | oldest state | violations |
| --- | --- | --- | --- |
| all of `lifetime`, as at cc5bbbe, seed 1530769637 | eight cores of the shared machine | 244 ms | none |
| all of `lifetime`, 50a31fb, seed 2208657411 | the quiet machine | 352 ms | **3 late, 8 leaked, 975 stale**: at the drain, and about when the first destroyed server was declared lost |
| all of `lifetime`, as at 8d449c9, seed 2208657411 | eight cores | 221 ms | none |
| all of `lifetime`, 91c475b, seed 2849800732 | the quiet machine | 204 ms | none |
| `--servers 6 --faults kill`, seed 3100466201, as at 8d449c9 | eight cores | 171 ms | none |
| `--faults no-directory --scale 0.05 --seconds 30`, seed 654271447, likewise | eight cores | 144 ms | none |

The run that missed came before the single map for a drain and the mirroring by degrees. With those, its
seed passed, though on another machine. The slack is thin at one moment: as the viewers of four drained
servers move, the worst sight lag is 232 ms.

What is not known:

- **The 1 s stall** was never caught in a log. The late successor is a real bug of that length: with the
  old wait, `a_successor_that_is_slow_to_stand_causes_no_election` fails.
- **The hand-overs of 17 s and more** weren't explained. In the one that we logged, a server kept one
  region for 16 s. That fits three abandoned transfers, 5 s apart, or a disk too slow for the successor to
  be trusted. None since has taken over 9 s, and an abandoned transfer now logs a warning.
- **The slow rebuild** wasn't seen again, and nothing was changed for it.
- **The rest after an absence** answers the second pause [on separate machines](past-runs.md), whose
  bouts began 1.5 to 2 s after a return, when probation ends. That pause doesn't show on one machine, so
  the cure rested on this reasoning alone. [The cause was another](separate-machines.md).

## Wrong guesses

We took the change of leader for the costly part. Once it was cheap, the misses that were left came at
the moment of the new map, from copying.

We suspected that a follower could stick until its leader's next snapshot. 30,000 random moves in virtual
time, half of them with rare snapshots, all settled within 2.5 s.

We took a change of coordinator to be free. It began the 30 s of silence afresh, so in the watched run
a dead server was declared lost only after 51 s, and a rolling restart could have put that off for
ever. A coordinator now leaves its count to the next.

We took importing 4 million objects for a matter of pipelining. In order of id it made a million in
80 s, since every region committed tiny entries. Sorted by region and home, it made all four in 94 s.
