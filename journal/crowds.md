# Splitting a crowd

## Problem

A region's viewers go to one server, and the concert puts 20,000 in one region. Their frames cost
about ten cores. One server can spread frames over threads, but it reads its sockets and takes in
its feeds on one, and that thread is nearly full at 3,500 such viewers. The crowd comes with no
notice, may have any shape, and must stay exact while it is moved. The directory may be down.

## Options

Both designs share the rest: a server with more than its comfort (about a third of a core) and 120%
of the cluster's mean invites the least loaded others into the region's *team*. They differ in which
member gets which viewer.

- **By area** (f2ec138, removed in 3204ee1). Tiles of 25 m are dealt to the members by rendezvous
  hashing, and a viewer keeps its server for 3 m past a tile's edge. Neighbours share a server, and so
  share the index's work. This was the first plan.
- **By load.** Any member keeps any viewer. A newcomer is drawn toward the lighter members, and a
  member above 115% of the team's mean sheds a few viewers at a time.

`meridian bench WORKLOAD --servers 4`, 8 to 10 s each, on 16 cores of a busy machine, so the counts of
violations say little:

| workload, seed | design | cores | busiest | changes of server a second | sight lag p99.9 | `late` |
| --- | --- | --- | --- | --- | --- | --- |
| `concert --fans 6000`, 71 | area | 5.88 | 2.16 | 78 | 982 ms | 63,917 |
| | load | 5.19 | 1.82 | 10 | 216 ms | 0 |
| `concert --fans 6000`, 72 | area | 5.34 | 1.85 | 112 | 206 ms | 0 |
| | load | 5.33 | 1.66 | 10 | 259 ms | 214 |
| `crowd-spot --fans 5000`, 73 | area | 3.11 | 1.69 | 19 | 168 ms | 0 |
| | load | 3.15 | 0.87 | 10 | 168 ms | 0 |

That trial flatters load in one way: its tiles are smaller than the index's cells, so each server still
had most cells. The view benchmark cuts the crowd into eight compact parts, which is the best that area
could do. There a server with 3,070 viewers took 0.50 to 0.68 cores and 12 to 17 µs a frame. One with every
eighth fan, 2,534 viewers, took 0.76 cores and 20.5 µs. So ideal cuts would save about 2 of the concert's
16 cores (an estimate), less the cost of moving everyone who walks over one. They still can't split a spot.

## Choice

By load. Area as built saved no CPU, moved eight to eleven times as many viewers in
the concert, and left one server with twice the work on a spot. Load needs no geometry, so borders,
corners, towers and spots are all the same case.

A slow machine gets less, and a member that is half idle is filled: see [slow machines](slow-machines.md). One that is behind just now is sent nobody.

Nobody leads a team. Each helper announces itself in its heartbeats and retires by itself, so when the
region's usual server dies the others simply carry on. A helper retires only if the team would then be
under 60% of comfort or 105% of the mean, and only one does so in any 3 s. That gap is what prevents
oscillation. The test in `crowds.rs` holds five shapes to "no move at all in a steady minute".

## Wrong guesses

- **That the first trial settled it.** It showed no gain from sharing, and we believed that until the
  view benchmark showed a tenth. That is [less than the moves would cost](cold-memory.md#wrong-guesses).
- **That a server has one surplus.** It was reckoned against the lightest of the server's teams, and spent in any. Two servers
  with a quiet team each passed 700 of the crowd's viewers back and forth every second, for as long as the crowd lasted. No
  promise showed it. The count of changes of server did.
- **That a server could be left out.** A team stopped growing at 120% of the mean, with four servers at their limit and a fifth
  half idle. Above twice its comfort, a server now invites until 105%. With both mended, `crowd-sudden --fans 14000 --servers 5`
  went from 8.3 cores and half a million misses to 6.9 and none, one run each. Savings in the host came in between too.
- **That evening out is urgent.** Seven servers sent 600 viewers a second to one that had just come back, and its steps took 50 ms.
  Unless a server is 30% above its team, the team now sheds about 300 a second between them.
- **That viewers are all of the load.** The first balanced concert still failed, on one server only.
  Timing each part of its step showed why: the connections that drive the concert's objects were all
  there, and carrying 280,000 changes a second took 35% of its front thread. Changes now count as load,
  and a server that has too many sheds whole writers too.
- **That a cut budget is harmless to the count.** It shrinks frames, so a strained server looked like
  the one with most room. A strained server's viewers now keep their last weight.
