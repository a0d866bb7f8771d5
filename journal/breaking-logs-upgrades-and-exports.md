# Trying to break damaged logs, upgrades and exports

We read the code for damaged logs, [upgrades](upgrades.md) and [exports](one-instant.md), and ran new cases on real processes, with a raw client that shares no code with them.
The runs shared five cores of a busy machine, so their times are rough.

## What broke

| case | what happened | now |
| --- | --- | --- |
| A world of b494d73 or 78aefb7, and one of 78aefb7 that 0.1.0 had run | Servers panicked at a snapshot. | [Both kinds of each format open](upgrades.md#formats-4-and-5-never-opened). All three are stored worlds in the tests. |
| An export from servers that stall | It failed after its half minute, as an import would. | See below. |
| A file whose lines end in CR | "trailing characters at column 14" | The message names the cause. |
| An export beyond the limit on a file's size | A signal ended it without a word, and left its draft. The test had hidden that by ignoring the signal. | An error, and no draft. |

## A cut on an uneven cluster

Every owner had to answer within 40 ms of its quickest round trip, all in one attempt. That gets less likely with each server added. Five round trips also had to fit into 5 s.

| option | verdict |
| --- | --- |
| A larger margin for all | A server that dies during a cut would hold up every region for that long. |
| A margin from the slowest probe | Three probes say little about the fourth reply. |
| **Double it whenever a pause runs out, up to 2 s** | Chosen. A healthy cluster never gets there, and each export starts from 40 ms again. The 5 s now count from the last reply. |

Seconds for an export from five servers:

| fault | fixed margin | doubling |
| --- | --- | --- |
| All stall for up to 150 ms at a time | 20.9, 13.9, 2.5, 2.0 | 4.8, 4.3, 3.9, 3.7 |
| For up to 300 ms | 19.1, 5.5, failed | 6.3, 4.1, 3.3, 3.2 |
| One has up to 200 ms of jitter each way | 8.2, 5.5, 3.1, 2.5 | 5.1, 5.0, 4.7, 3.0 |

The cost is that healthy regions wait for the uneven server during those attempts, and may miss their deadline. We did not measure that. A late frame is better than no backup.

## What held

| case | result |
| --- | --- |
| 30 rounds under load: kill one server or all three, and harm one folder. Bits, zeroed and repeated blocks, files that were cut, deleted, swapped or copied over another, the last write, the tally, the label and the spare ledger. In about a third, three more kills during the start. | Every acknowledged version was there, and `salvage` never panicked. |
| 12 such rounds on worlds of 0.1.0, 8 of them harmed before the upgrade | The same. |
| 14 worlds with bits and blocks harmed in all three logs, and 4 more of 0.1.0 | Each region with two sound copies ran by itself, and lost nothing. Each other answered `UNAVAILABLE`, and none gave an old version. |
| A start on a log of 350 MB | 3.4 to 3.7 s of CPU, against 4.3 to 5.7 for 0.1.0, in the same memory. Both take 26 s to be ready, which we did not trace. |
| Upgrades from 0.1.0 under load, on etcd and the embedded directory: of three servers and of one, going back after one server, with one old server paused and woken, one at a time, and with six kills as folders are converted | No acknowledged object was lost. |
| `meridian up` on formats 4, 5 and 7, then two folders emptied in turn | Each export's objects equal the old program's, byte for byte. |
| 300 exports with kills, restarts, pauses and partitions, and 40 with a drain | Each fits one instant of two clients' changes, which move objects, change parents across regions, and delete whole families. The same check fails on 0.1.0. |
| Of 400,000 still objects: seven exports at once, three to one file, killed exporters, a drain or a forced recovery half way, a player's token, a full device | Each file was whole, or the command said why not and kept the old one. |
| 24 other files as editors and tools save them | Each was imported, or refused with its line. |

Logs of 0.1.0 fare worse, as their records have no checksums of their own: 2 to 11 of 16 regions stopped, against at most one. The guide now says so.
It also says that an upgraded region waits for a server that stays away. With one of five paused, 10 of 16 regions did.

## Changes to existing tests

| change | verdict |
| --- | --- |
| A damaged log need no longer open empty | Stricter. Each copy must be as it was saved or absent, and the callers say how many may be absent. |
| The sweeps count damage that is noticed, and not refusals | As strict. A log that opens must have every entry, and a refused one must be unchanged. |
| The only copy is cut short, where a bit was flipped | As strict, since that bit is now mended. |
| The checks of a recovered world moved into a function | All are still there. |

The tests of damage take 7 s of CPU. The two longest sweeps now keep their copies in memory, with the same seeds and checks, and took 5 and 3 s where they had taken 13 and 10.
All together still took 16 and 22 s, against 22, at a load of about 130. So fsyncs were not the whole cause.
