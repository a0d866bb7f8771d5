# Attempts to break the fixes

Two people who wrote none of [the fixes](README.md#the-bugs-of-the-last-review) read them, and then tried new cases on real processes. Each hole below was reproduced, unless its row says otherwise.
The bug's own entry has the repair. **Random faults found none of those that lost data. All came from reading.**

## What they found

| bug | the hole | now |
| --- | --- | --- |
| L1 | An old lone disk went on acknowledging changes after it had been given the present map. | fixed |
| L1, L4 | A backup that d486b28 wrote served alone beside the running servers. | fixed |
| L1, W2 | A machine that was restored with its directory gained one new server, and then overwrote all the true copies. | fixed |
| L4, L6 | A replaced folder brought an old recovery back, which overruled the healthy world. | fixed |
| L6 | `--if-safe` undid a recovery that d486b28 had forced. | fixed |
| L6 | The repair for that replaced folder let an older history void a later recovery. | fixed |
| L6 | The side that was overruled leaked its lineages into the history that stood, which stopped it. | fixed |
| W2 | A stale majority admitted a newcomer, and the only true copies then halted. | fixed |
| L6 | Forcing one region on an outdated folder made `--if-safe` call the others safe. That came with the repair of the three above. | fixed |
| W5 | The new receipts let any stranger weigh an object down, so that a bus took 1.9 s at each border. Large gaps between sequence numbers got round the first repair. | fixed |
| W9 | A correction sent an event to a viewer who was out of range. [The check of promises](check-of-promises.md) found that. | undone |
| W9 | Another withheld a subscriber's last state too often: for 27 of 1,311 events. | 6 to 9 are left |
| W11 | With one wrong clock and one dead server, the good server could adopt the wrong time. This was found by reading. | fixed |
| S3 | A session with no layers was sent those of the login that took it over, and could create objects on them. | fixed |
| S6 | A stowaway could still keep an owner from hiding his car, or from docking it on a private ship. | fixed |
| S7 | The moment of `AVATAR_GONE` showed whether a hidden id was in use. | fixed |
| H9 | One player's thousand searches starved all the others. | fixed |
| H20 | Garbage after a TLS goodbye panicked a debug build. | fixed |

The rules for contradicting histories needed three rounds of repairs, and two of those rounds brought a new hole. They have since been replaced by [one rule that makes no guess](bug-l15-the-wrong-history-stands.md).
We then took out, one at a time, each rule that closes one of the first nine holes, and saw a test fail each time.

## What held

- **Random faults.** There were 67 runs on successive builds, with 375,000 acknowledged changes and overlapping crashes, drains, old disks, lost directories and recoveries. In 62 the world became whole with nothing lost. One stayed stopped for a documented reason, and four broke in their own set-up.
- **Slow servers.** In 36 rounds, copies were moved off two slow servers, and then came a blackout, a crash or a drain. Nothing was lost.
- **Domains.** In 28 rounds, servers were drained under load while one domain lost all its disks. None of 116,000 changes was lost.
- **Damaged logs.** One file was damaged at random 330 times. A lone server either had everything, or refused in words and changed no byte. One server of three always came back by itself.
- **Recoveries.** In 32 rounds, `recover --if-safe` was followed by a crash, a pause, a blackout or an emptied directory. None of 67,000 changes was lost. After a stop of 12.5 minutes and a safe recovery, none of about 490 deleted objects came back.
- **Exports and terms.** Forty exports under load and kills each had every revocation. Of ninety deletions that named a term, only those in the right one deleted anything.
- **Stopped regions.** Six writers pipelined 130,000 creations, moves and attachments through stops of up to 22 s. Each was answered, in order, and nothing that was refused was made. In a stop of 13 minutes none was told `FORGOTTEN`.
- **Reconnections.** About 3,500, with riders, layers, faults and false versions, left every set exact.

## What was not tried

L9, L10, L13, W7, W8, W12, S4, H3, H4, H6, H7, H11 and D9 were only read, or had their old cases run again. H1's handoffs and links, H2, H18 and D7 were not attacked at all.
Each account can still make the cluster keep about 6,500 receipts. By arithmetic, about a hundred accounts together could slow a large vehicle.
