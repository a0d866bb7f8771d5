# Planned moves: a notice before viewers follow, and what has not been shown

## Problem

Growing, restarting and shrinking a cluster are no faults, so nothing about them is excused. Reading
the code showed two hazards. A draining server sent all its viewers away at once, to servers that had
heard of the change at the same instant and mirrored nothing yet. And a server that had just joined
was on probation, so its viewers went to a third server first.

## Options

Follow a new map at once, or after a notice of 2 s, during which the next server mirrors its regions.
Both ran, but only on a machine too busy to tell them apart. The notice rests on the reasoning above.

Every run, on one shared machine at a load of 50 to 100 on 32 cores, with three etcd members:

    meridian bench city --side 4 --servers 4 --faults lifetime --seconds 170

| what ran | never-broken promises | timing |
| --- | --- | --- |
| grow, restart, shrink; no notice | kept | missed; invalid, since the bots fell behind |
| the same with the notice, twice (one shortened) | kept | missed; one invalid, the other beside a heavy job on the same disk |
| all of it, twice, on 16 crowded cores | **no verdict**: the world couldn't be read back | restarts took up to 55 s each |
| all of it, `--scale 0.25`, seed 434149168 | kept | **missed**: 26 late, 24 leaked, 2,774 stale |
| `--faults no-directory --scale 0.05`, seed 654271447 | kept | **missed**: 4 late, 5 leaked, 485 stale, by at most 54 ms |

In the quarter-scale run, growing took 4 s, each restart 7 s, and shrinking 4 s. The first destroyed
server was declared lost after 33 s, and its copies were rebuilt by 42 s. Its first and worst miss was
a stall of 1 s just as the new servers took their regions. **Its cause isn't known.** It is about as
long as an election, so a failed transfer of leadership is the first suspect.

In both runs with no verdict, the servers were destroyed while the rolling restart was still under
way. The second was watched: one region was still short of a copy when the next server went, and
stopped. Whether only the lack of CPU slowed that rebuild isn't known either.

## Choice

The notice. Moving a cluster under full load with no violation is **not yet shown**.

## Wrong guesses

We took a change of coordinator to be free. It began the 30 s of silence afresh, so in the watched run
a dead server was declared lost only after 51 s, and a rolling restart could have put that off for
ever. A coordinator now leaves its count to the next.

We took importing 4 million objects for a matter of pipelining. In order of id it made a million in
80 s, since every region committed tiny entries. Sorted by region and home, it made all four in 94 s.
