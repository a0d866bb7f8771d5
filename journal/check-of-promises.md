# A check of every promise

[The list of promises](../docs/promises.md) was checked from outside, by someone who wrote none of the code and didn't read the servers' source.
Every server and the directory ran as a process of its own. Outside clients, written from the documents, recorded what they sent and got.

## The runs under load

Each run has five servers, 100 to 240 players and 1,200 to 3,000 objects, and uses every feature unless its name says `loose`. Every viewer and object is judged at every moment.
The program was a release build at d486b28, and an optimised build with debug assertions after it. Servers and clients shared four cores of a busy machine, often with a light probe beside them. The disks were in memory, so an fsync cost nothing. A seed repeats the moves, and not the timing.

| run | faults |
| --- | --- |
| `calm`, `reconnects` | There are none. In the second, clients hang up every 15 s or so. A name that ends in `80ms` or `120ms` gives the players that round trip. |
| `processes`, `partitions`, `sever` | Servers are killed and paused, or cut off fully, one way, partly and by turns. |
| `disks`, `lost-empty`, `lost-old`, `blackouts`, `power-cut` | A server returns with an empty or old disk: at once, after it was declared lost, or after all were killed. In the last it stays away, so [the wait for it](../docs/guarantees.md#what-is-not-promised) always counts as `stopped`. |
| `two-down`, `split` | Two servers are dead, paused or split off, so that some regions stop. |
| `directory`, `planned` | The directory is dead or emptied. Servers are drained and restarted, and the world is exported. |
| `squeezed`, `starved`, `two-slow` | All servers, one or two are short of CPU. |
| `corrupt` | There are none. The record is then spoiled in many ways, to show that the checker can fail. |
| `storm` | Kills, pauses and cuts overlap, with no time to recover. |
| `growth`, `tempest`, `etcd` | The world grows from one server. That server and the directory then go back to their first folders, one fault at a time or in a storm. The last has etcd, and pauses it. |
| `racks` | Five servers are in three domains, and a domain dies during a drain. |
| `woken` | Hung servers are replaced, and then wake. A server and the directory go back to before a drain. |
| `recoveries` | There are four safe recoveries in a row, with the directory emptied or put back, and the missing server returning. |
| `orderly` | A server is restarted while another is dead. All are stopped, and start without the directory. |

The findings are named as in [guarantees.md](../docs/guarantees.md). Besides those, `early_event` is an event that reached a subscriber without its state, `lingered` is an avatar or control that ended late,
`paused` is a near object that stood still for over 5 s in an overload, `crashed` is a server that exited unasked, and `unrecovered` is a cluster that didn't become whole, or a command that failed.

| commit | run | seed | million changes | findings |
| --- | --- | --- | --- | --- |
| d486b28 | `storm` | 301 | 2.1 | 94 `early_event`, 6 `late`, 19 `leaked`, 15 `stale` |
| d486b28 | `disks` | 301 | 1.7 | 122 `early_event`, 2 `late`, 7 `leaked`, 7 `stale` |
| d486b28 | `blackouts` | 301 | 1.3 | 39 `early_event`, 31 `late`, 11 `leaked`, 10 `stale` |
| d486b28 | `directory` | 301 | 1.5 | 24 `early_event`, 2 `late`, 5 `leaked`, 8 `stale` |
| d486b28 | `planned` | 301 | 1.4 | 3 `lingered`, 3 `early_event`, 17 `late`, 2 `leaked`, 10 `stale` |
| d486b28 | `calm` | 301 | 1.2 | 5 `early_event`, 21 `late`, 4 `stale` |
| d486b28 | `growth` |  |  | no verdict. Seed 301. The cluster was not whole 90 s after the first server came back on its oldest folder with the directory down. The clients then waited for ever for their logins, and were stopped by hand |
| d486b28 | `racks` | 301 | 1.9 | 2 `lingered`, 23 `early_event`, 306 `late`, 149 `leaked`, 188 `stale`, 16,658 `refused`, 17 `missed_event`, 2 `late_event`, 9 `unrecovered` |
| d486b28 | `woken` | 301 | 2.1 | 12 `early_event`, 333 `late`, 373 `leaked`, 4,071 `stale`, 1 `missed_event`, 454 `late_event`, 1 `unrecovered`, 1 `crashed` |
| d486b28 | `recoveries` | 301 | 2.4 | 27 `early_event`, 3 `late`, 6 `leaked`, 9 `stale` |
| d486b28 | `orderly` | 301 | 1.7 | 25 `early_event`, 2,780 `late`, 1,847 `leaked`, 3,017 `stale`, 180 `refused`, 1,044 `missed_event`, 100 `late_event`, 1 `unrecovered` |
| d486b28 | `tempest` | 301 | 2.3 | 98 `early_event`, 5 `late`, 3 `leaked`, 2 `stale` |
| 232d229 | `calm` | 301 | 1.2 | 6 `early_event` |
| 232d229 | `disks` | 301 | 1.7 | 124 `early_event` |
| 232d229 | `planned` | 301 | 1.4 | 9 `lingered`, 3 `early_event` |
| d486b28 | `etcd` | 301 | 2.6 | 10,741 `lost`, 315,315 `two_owners`, 8,860 `replayed`, 10,036 `order`, 547,849 `wrong_state`, 9,621 `flicker`, 3,228 `diverged`, 14 `repeated`, 14,858 `wrong_answer`, 672 `stale_read`, 24 `closed`, 6 `expired`, 18 `lingered`, 138 `orphan`, 99 `torn`, 139 `misplaced`, 12,566 `hidden`, 2,831 `wrong_event`, 5 `early_event`, 8,766 `late`, 16,755 `leaked`, 364,783 `stale`, 1,095,796 `refused`, 3,624 `missed_event`, 427 `late_event`, 1 `unrecovered`. This is L1 |
| f144136 | `growth` | 22101 | 1.3 | 18 `early_event` |
| cf6bba0 | `two-down` | 25134 | 1.7 | 3 `early_event`, 33 `late`, 30 `leaked`, 5 `stale`, 424 `refused`. This is H9 |
| cf6bba0 | `calm-120ms` | 28174 | 1.2 | 14 `early_event` |
| cf6bba0 | `blackouts` | 31615 | 1.3 | 82 `early_event` |
| cf6bba0 | `reconnects` | 29497 | 1.0 | 1 `early_event`, 19 `leaked`, 24 `stale` |
| cf6bba0 | `racks` | 10600 | 1.9 | 6 `early_event`, 16 `leaked`, 10 `stale` |
| cf6bba0 | `woken` | 16680 | 1.4 | 18 `early_event`, 180 `late`, 189 `leaked`, 741 `stale`, 139 `missed_event`, 33 `late_event` |
| cf6bba0 | `recoveries` | 14651 | 2.4 | 63 `early_event` |
| e6cf206 | `orderly` | 22465 | 1.3 | 41 `early_event` |
| e6cf206 | `etcd` | 8075 | 1.4 | 11 `early_event` |
| e6cf206 | `directory` | 20450 | 3.1 | 119 `lost`, 1,413 `two_owners`, 4 `order`, 18,086 `wrong_state`, 360 `flicker`, 5,241 `wrong_answer`, 44 `closed`, 22 `lingered`, 244 `orphan`, 3 `misplaced`, 599 `hidden`, 164 `wrong_event`, 15 `early_event`, 923 `late`, 2,558 `leaked`, 1,893 `stale`, 326 `missed_event`, 1 `unrecovered`, 1 `crashed`. **Invalid:** another world on the same machine took the port of the killed server, which could not start again, and clients wrote to both worlds. Later runs have a loopback address of their own |
| b1226ae | `tempest` | 21615 | 2.4 | 52 `early_event`, 2 `leaked`, 1 `stale` |
| b1226ae | `storm` | 4833 | 2.7 | 3 `wrong_event`, 46 `early_event`, 11 `late`, 10 `leaked`, 9 `stale` |
| b1226ae | `directory` | 20450 | 1.5 | 2 `early_event`, 44 `late`, 67 `leaked`, 742 `stale`, 2 `late_event`. **Doubtful timing:** nearly all came in one second, while probes shared the cores |
| b1226ae | `lost-old` | 11516 | 1.9 | 5 `early_event` |
| b1226ae | `lost-empty` | 9000 | 1.9 | 2 `wrong_event`, 8 `early_event`, 24 `late`, 30 `leaked`, 63 `stale`. Fuzzers shared the cores |
| 8cfa703 | `storm-lose` | 7259 | 2.3 | 30 `early_event`, 7 `leaked`, 2 `stale` |
| 8cfa703 | `power-cut` | 5173 | 1.5 | 9 `early_event`, 1 `stopped` |
| 8cfa703 | `disks` | 13331 | 1.7 | 31 `early_event` |
| bb7ab28 | `planned` | 31604 | 1.5 | 1 `wrong_event`, 2 `early_event` |
| bb7ab28 | `storm-dense` | 7076 | 1.3 | 231 `early_event` |
| bb7ab28 | `processes` | 10953 | 2.4 | 23 `early_event` |
| bb7ab28 | `partitions` | 15706 | 2.6 | 14 `early_event`, 229 `late`, 394 `leaked`, 8,689 `stale`, 7 `refused`, 5 `missed_event`, 311 `late_event`. **Doubtful timing:** nearly all came in 6 s, while a heavy probe shared the cores. `sever` repeats that fault three times on quiet cores |
| 2346479 | `reconnects` | 25619 | 1.0 | 6 `leaked`, 9 `stale` |
| 2346479 | `split` | 26103 | 1.6 | 1 `early_event`, 3 `stale`, 147 `refused`. This is H9 |
| 2346479 | `woken` | 16680 | 1.4 | 7 `early_event` |
| 2346479 | `sever` | 15706 | 1.2 | none |
| 2346479 | `calm` | 4847 | 1.2 | 1 `early_event` |
| 2346479 | `two-down` | 9577 | 1.8 | 2 `early_event`, 45 `late`, 25 `leaked`, 52 `stale`, 4 `refused`. Most look like H9 |
| b927e9a | `racks` | 4198 | 1.9 | 10 `early_event` |
| b927e9a | `growth` | 6059 | 1.3 | 7 `early_event` |
| b927e9a | `blackouts` | 12727 | 1.3 | 30 `early_event` |
| b927e9a | `split` | 28019 | 1.6 | 3 `early_event` |
| b927e9a | `starved` | 28708 | 2.7 | 18 `early_event`, 60 `paused` |
| b927e9a | `storm-dense` | 7076 | 1.3 | 151 `early_event`, 1 `leaked`, 1 `stale` |
| b927e9a | `two-down` | 33185 | 1.7 | 3 `early_event` |
| b927e9a | `two-slow` | 31901 | 2.8 | 12 `early_event`, 63 `paused` |
| c70ac97 | `storm-dense` | 7076 | 1.3 | 96 `early_event` |
| 7f8172c | `recoveries` | 1339 | 2.4 | 13 `early_event` |
| 7f8172c | `tempest` | 7012 | 2.2 | 14 `early_event`, 6 `leaked`, 1 `stale` |
| 7f8172c | `planned-80ms` | 27504 | 1.4 | 5 `stale`. All are of one version that no client saw, whose time the checker had to guess |
| 7f8172c | `calm-120ms` | 1263 | 1.2 | 33 `late`, 47 `leaked`, 415 `stale`, 16 `late_event`. **Doubtful timing:** nearly all came in one second, and the clients were up to 118 ms late themselves |
| 7f8172c | `disks` | 27977 | 1.7 | 13 `early_event` |
| 7f8172c | `etcd` | 20387 | 1.5 | none |
| 7f8172c | `lost-old` | 6103 | 1.9 | 3 `early_event`, 1 `missed_event`. The missed event was a rider's, just as the vehicle changed layer |
| cfdec59 | `partitions` | 15706 | 2.6 | none |
| cfdec59 | `calm-120ms` | 1263 | 1.2 | 100 `late`, 66 `leaked`, 527 `stale`, 29 `late_event`. **Doubtful timing:** nearly all came in one second, and the clients were up to 123 ms late themselves |
| cfdec59 | `directory` | 3536 | 1.5 | none |
| cfdec59 | `calm-120ms` | 1263 | 1.2 | none |
| cfdec59 | `growth` | 26275 | 1.3 | none |
| cfdec59 | `racks` | 15889 | 1.9 | none |
| cfdec59 | `woken` | 21281 | 1.4 | 4 `early_event` |
| cfdec59 | `storm` | 27175 | 2.1 | 8 `early_event`, 1 `leaked`, 1 `stale` |
| d16b4db | `recoveries` | 32823 | 2.4 | 12 `early_event` |
| d16b4db | `corrupt` | 33583 | 0.5 | none; 38 of 38 corruptions caught |
| d16b4db | `calm` | 18444 | 1.2 | 1 `missed_event`. It was a rider's, just as the vehicle changed layer |
| d16b4db | `blackouts` | 21830 | 1.3 | 6 `early_event` |

## The probes

These are small scripted clusters, with TLS, tokens and the default caps, for the promises that the load doesn't reach.

| probe | what it tries |
| --- | --- |
| doors | Bad tokens, tickets and floors, each role's rights, malformed messages, limits, and strangers on the servers' ports. |
| rights | The caps across servers, rights through attachments, hidden objects, the limits of groups, and budgets. |
| operating | Bad and interrupted imports, health and status, a foreign folder, a failing write, and a forced recovery with its salvage. |
| sundries, keys | Most promises from P110 on, public keys, and a cluster behind HAProxy. |
| SDKs | The TypeScript SDK and the C library, which wraps the Rust one, write and view while servers are killed and paused. |
| bystanders, overload | A viewer that needs nothing from a failed server, and a server that gets ever less CPU. |
| pace, range of events | The order in which a set is filled, silences, a slow reader, and events from the edge of sight. |
| extreme requests, garbled sockets, power cuts | Fuzzers against a running cluster, and folders as a power cut at many moments could have left them. |
| upgrade | The new program opens a world that d486b28 wrote under load, after a SIGTERM, a kill or a forced recovery. |
| forced recoveries | Writers, readers and viewers are recorded through recoveries that accept loss. After each, the missing servers return, or the directory is emptied or put back, or the survivors die. |

| commit | held | failed |
| --- | --- | --- |
| d486b28 | rights, operating, SDKs, bystanders, sundries, upgrade (kill), keys, range of events, garbled sockets (seed 902), a rider and a private group, a rider that loses a layer | doors: a Watch with false parents, and one with a borrowed floor, were accepted. doors: the same, with a floor from far away. forced recoveries (seed 1, 3 servers): `recover --if-safe` undid acknowledged changes (L6). borrowed floor: accepted, though nothing hidden was sent. overload: the load never grew high enough for push-back, so the probe was made harsher. overload: the writer was never told of push-back |
| 80d45f4 | operating, upgrade (term), upgrade (kill), upgrade (recovered) |  |
| 232d229 | rights |  |
| cf6bba0 | forced recoveries (seed 2, 3 servers) | forced recoveries (seed 3, 5 servers): **invalid**, since another program took a port |
| e6cf206 | forced recoveries (seed 4, 5 servers), range of events |  |
| b1226ae | doors, rights, borrowed floor, sundries, SDKs, operating, upgrade (recovered), upgrade (term), range of events, keys | overload: **invalid**, since two probes were given the same ports. overload: the writer was never told of push-back. range of events: events came from out of range. extreme requests (seed 901): **invalid**, since it asked for a new feature that it could not decode. garbled sockets (seed 902): a debug assertion panicked (H20) |
| bb7ab28 | extreme requests (seed 901), power cuts | garbled sockets (seed 902): the same panic |
| 2346479 | forced recoveries (seed 5, 3 servers), range of events |  |
| c70ac97 | pace |  |
| 7f8172c | forced recoveries (seed 6, 5 servers), upgrade (kill), upgrade (recovered) |  |
| cfdec59 | doors, range of events, operating, forced recoveries (seed 7, 3 servers), upgrade (term), SDKs, sundries | overload: eight writers were never told of push-back. rights: it expected a refusal where the fix for S6 now leaves the rider behind. It now accepts either, and checks that the rider stays where it was and is sent nothing hidden |
| d16b4db | garbled sockets (seed 902), bystanders, a rider and a private group, rights, a rider that loses a layer |  |

## The bugs' own cases

The cases that first showed each bug were run again on real processes, once the bug's fix had been merged. A bug that is listed twice had some cases run on each commit.
One of H9's failed at bb7ab28, which was before its fix. L9, D3, D5, D6 and D8 have no such case.

| commit | bugs whose cases passed |
| --- | --- |
| f144136 | L8, W6, W7 |
| cf6bba0 | L3, L10, L11, W4, W5, W6, W8, W10, H8, D1, D2 |
| b1226ae | W1, W2, S5, H12, H14, H15, H16, eleven older bugs |
| 8cfa703 | L12, L13, L14, W12, S4, S5, H4, H18 |
| bb7ab28 | W11, S2, S6, H10, D7, eleven older bugs |
| 2346479 | W9, S1, eleven older bugs |
| b927e9a | S3, S7, H1, H3, H5, H6, H7, H11, H17, D4 |
| c70ac97 | H1, H2 |
| 7f8172c | L1, L2, L4, L5, L6, W3, H9, T2 |
| cfdec59 | L6, L7, H13 |

## What the check found

- **A borrowed floor was accepted**, at d486b28. A player could claim to hold what only another had been sent. Nothing hidden came of it. It is refused from b1226ae on.
- **A replaced server that woke froze 16 of 160 viewers for 3 s**, at cf6bba0. The same seed was clean at 2346479.
- **A fix for W9 sent events to viewers that were out of range**, from b1226ae to bb7ab28. It took a viewer that moved and set a coarser threshold in the same moment. That part of the fix was undone.
- **An overloaded server didn't tell a writer that it was pushed back**, at d486b28, b1226ae and cfdec59. In the last, eight writers had 200,000 changes waiting for 20 s, most of them unread in their sockets. All were made in the end. This is not fixed.
- **One `lost` was reported in a developer's own run** of `storm-dense`, seed 7076, on an unmerged branch. It concerned a version that no client had asked for, of a crate whose parent had been deleted.
  The checker could blame such a version on the wrong one of two deletions, and now rules out any that came after the crate's next acknowledgement. The record was not kept, so that cause is likely and not proved. The same seed has lost nothing in the runs above.
- **Two riders each missed an event**, at 7f8172c and d16b4db, just as their vehicle left a private layer. In both, the rider's avatar changed in that moment and six objects left its set, so it had probably lost that layer.
  The protocol then forbids the event, which the checker overlooks for riders. In a probe, d486b28 and d16b4db both send the event if the rider keeps the layer, and not otherwise.

Two `calm-120ms` runs each had a burst of misses while the clients themselves were late. The same seed was then run with no probe beside it, and had none.

Two runs at cf6bba0 didn't start, for a mistake in the script that launched them. There was no time for partitions, disks or kills with distant players, for `squeezed`, or for two servers that stay dead past the grace period.
Nothing here checks a crowd, a large cluster, a real power cut, or real networks.
