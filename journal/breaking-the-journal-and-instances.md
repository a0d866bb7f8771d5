# Trying to break the journal of edits, instances and rollbacks

A model tester that had written none of the code used them from the guides, through the TypeScript SDK, on real processes with TLS and tokens. Its four cores were shared with builds, so it judged answers, and not deadlines.

**No edit was lost or listed twice, no player could make a pinned one public, and no find missed an object.** It found four faults, which need an operator or a service to act.

Most runs were of b8660559. Three early runs of the journal and three of rollbacks used earlier builds of their branches. The last runs had b8b3960b, with 56df49df, 5e0aaed7 and 86accf87 merged.

## What it tried

A run with faults has five servers for about 45 s. Every few seconds one or two are killed, frozen or stopped, or one is drained or loses its disk, or all are killed.

| what | how | result |
| --- | --- | --- |
| The journal | Six runs with faults. Ten players and three services create, attach, teleport, delete and deal, while the reader keeps crashing | Each acknowledged edit was listed once, with its author and version, and no refused one. Each object's states formed a chain to its last, and a second reading was the same |
| Its gaps | 4,096 bytes with outages of up to 25 s; off and on; a lossy recovery; a cursor from an exported world | A gap each time, and no hole without one |
| Its input | Players, operators, bad cursors and bad sizes | Refused as the guide says |
| Pins | Three runs with faults, with 2,000 states of pinned players and their things, and 333 creations just after a pin. A friend tried 13 ways to take a pinned rider along, in five kinds of group | Nothing was public. Nor did an ordinary creation fail |
| Pins that last | 12 minutes logged out; a revocation; an export and import, with parcels on layers | As the guide says |
| Finds | 2,673 under faults, while groups teleport and swap parts. 57 had 8,100 objects | All were whole. One more was `UNAVAILABLE`, in a run with two servers down |
| Rollbacks | Some 40, each of 60 random sets of objects with random damage and flags, and 14 of those under faults; 19 bad or odd flags | No dry run changed anything, and each listed all that was deleted, put back or created. Nothing sold or spared was deleted |
| The faster tick | 0, 12.5, 25 and 50, a cap of 20, and faults | 10, 16.7 and 25 updates a second. At 50 there were 25 to 45, as [its entry](faster-tick.md) explains |
| c9aa2778's recorded folders and export | Opened, imported and exported | The same lines, but for avatars and what they held in an import |
| Deals, with packed outcomes | 797 under faults, with 27 exports, and asked again after an import | One outcome each, and no gold made or lost |
| The outside checker's `squeezed` and `starved` | Twice each, with all features | No `wrong_event`, `wrong_answer`, `lost` or `wrong_state`. Deadlines were missed in all four, and were void in three. Near objects paused for up to 20 s in the other, which is [D3](bugs/d3-overload-freezes-near-objects.md) |
| Operators' fixes | `check-upgrade`; a secret with CRLF; a certificate that is replaced by four bad ones, expires, and is renewed | As the guides say |

The other three SDKs, etcd, full disks and the manifests were not tried.

## What it found

1. **A rollback deleted what the file had elsewhere.** Ada's sword was in her hand at the export, and she later put it down in the area. `--replace` deleted it for good, though the file had that very object. Since 612c4c28 it is left alone and named, and ten more random rollbacks deleted nothing that their files had. A file of one area still can't tell.
2. **A rollback takes groups apart without saying so.** A part that is spared, or that fails the filter, is put down if its parent is put back. It stays where the griefer had carried the parent, and on that layer. So `--owner ada` restores her house without a door that has no owner. *Fixed since:* the command and its dry run name each such part, which `rollback.rs` tests. It is still put down. Hanging it on the restored parent would move an object that the operator asked to leave as it is, or that somebody has bought.
3. **A service can make a pinned player public**, by naming layer 0 for its avatar or for its vehicle. The pin stays, and holds again at the next login. The guide doesn't say so. *Fixed since:* [S202](bugs/s202-a-service-reveals-a-pinned-player.md).
4. **A pin is a 65th layer** for a token that names 64 others, so that login is refused. *Fixed since:* [W234](bugs/w234-a-pin-is-one-layer-too-many.md).
