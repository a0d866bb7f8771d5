# An export of one instant

## Problem

An export scanned regions one after another, and then read by id whatever had slipped between two scans. So it was no state that the world had been in.
A service that always creates a replacement before it deletes the original found items missing from 9 exports of 10. A child could be from one moment and its parent from another, so an import moved or hid it.

An export must have every change that was acknowledged before one of its own was sent. Such a cause can pass between two clients, where no server sees it.

## Options

Only the last was built. The others lost on paper.

| design | why not, or what it costs |
| --- | --- |
| Every region scans as of one stamp | Stamps follow only the causes that servers carry. With one clock a second ahead, the effect has the lower stamp. |
| Regions keep history first, and the cut is chosen afterwards | The histories of "A caused B" and "B caused A" look the same from inside, so no choice suits both. Something must wait, or a clock must be trusted. |
| A mark in each log, and no answers until the exporter has all the marks | The world waits for two commits of its slowest region, and for a client that may be far away or dead. |
| **Owners stop applying for one round trip between hosts** | No commit and no client is waited for. Marks aren't replicated, so an export starts again if a region changes owner before it is read. |

## Choice

`crates/host/src/cuts.rs` has the argument. The rest keeps the pause short:

- Three probes come first. So a dead owner, a stopped region or a census pauses nobody, however often the export asks.
- The probes time each link, and the farthest owner is told first. With round trips of 2, 4, 20 and 600 ms, the pauses are 2, 4, 20 and 600 ms. One limit for all would either hold everyone for 600 ms, or allow no backup while one link is slow.
- A mark copies no record. The table saves what a reader needs of each just before it changes, as for a snapshot. A page is a range of the table's positions, so nobody holds a whole region in memory.
- A handoff counts if its number is one that its target had not admitted. Comparing versions would bring an object back whose deletion had since been forgotten.
- A child between two parents is exported on the first. If its stand-ins have been deleted or detached, the export starts again. That takes a region that was stopped for 3 s, and spares the exporter a second copy of those rules.

A second cause of wrong places needs no race. An import puts down what an avatar holds, which brings it onto the land and rounds its angles, and so moves its children. Their lines now give the place that results.

## Checks

`one_instant.rs` has 24 writers replace, rewrite, attach, hide and move objects, each change through any of three servers. An export must match a state of every writer, and those states must overlap in real time. Each is then imported.

| run | result |
| --- | --- |
| The exporter of e1bf98cf | Fails: a writer never had those objects. |
| 100 exports, twice, with 13 kills and about 30,000 changes each time | All pass, with over 5,300 attached objects each time. |
| `cut_tests.rs`, with marks but no pause | Fails: version 3 of the effect, with version 2 of the cause. |

The live world's deadline was tried with `bench city --side 32 --scale 0.003 --seconds 20 --join`, on four servers that shared four cores with the bots, on a machine whose load was about 100.
With 13 or 14 exports and about 40 killed ones in each run, it missed 0, 27 and 13 deadlines. With none it missed a few, 0 and 214. So those runs show nothing either way.

## Left

- The simulator takes no cuts.
- On a starved machine, at a load of 400, regions stopped and an export gave up after its half minute. The margin of 40 ms [now grows](breaking-logs-upgrades-and-exports.md#a-cut-on-an-uneven-cluster), but a stopped region still fails it. An import takes a cut too, to find the ids that are taken.
- In a cluster where some region changes owner every few seconds, no large export would end. Marks [have since moved into the log](bugs/d26-export-never-ends.md).
