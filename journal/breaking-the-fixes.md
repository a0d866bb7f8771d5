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

## The second attack

Two more people then attacked the fixes that the first had not reached, and all that were made after b494d73. Each hole was reproduced on real processes, and its case passed after the repair. Again nearly all came from reading.

| bug | the hole | now |
| --- | --- | --- |
| [L16](bug-l16-full-disk-ruins-log.md) | A full disk ruined the log one restart later. That came with the fix for L3. | fixed |
| [L17](bug-l17-restart-undoes-failed-fsync.md) | A restart after a failed fsync left a hole in the log. | fixed |
| [L15](bug-l15-the-wrong-history-stands.md) | The new rule for histories had five holes. Two could lose data, and three halted a healthy world. | fixed |
| [L19](bug-l19-restored-site-meets-later-server.md) | A restored site takes a later server's copy for its own. | fixed |
| H9 | A safe recovery restored a crate before its bus, and so undid an attachment or a deletion. | fixed |
| H9 | Overlapping excursions kept a change to their root waiting for 20 s. | fixed |
| W3 | News of former children wasn't counted in a handoff's bytes, which brought H1 back. | fixed |
| W9 | A player's events took their states to every mirror, which multiplied them 1,800 times. | fixed |
| W5 | A hundred accounts' refusals made a bus take 1.9 s at each border. Claims with no view got round the first repair. | fixed |
| [W14](bug-w14-busy-scans-refused.md) | Busy scans were refused with no fault. That came with the fix for H3. | fixed |
| H17 | A large set with one object in a stopped region lost its session. | fixed |
| [H21](bug-h21-slow-watch-never-arrives.md) | A long Watch on a slow line never arrived. | fixed |
| [H22](bug-h22-crawling-disk-counts-as-a-copy.md) | A disk that crawled still counted as a copy. Two repairs of that had holes too. | fixed |
| [D12](bug-d12-held-changes-count-as-overload.md) | Changes that waited for a stopped region made their server refuse logins. | fixed |
| D3 | A pause of half a second passed for an overload. | undone |
| L13 | TypeScript sent a threshold just over a million, which ended the session. | fixed |

These held.

- **The log.** 150 power cuts and kills, each on the folders that the last had left, and 32 rounds of full disks lost nothing.
- **Snapshots.** In 10 rounds a wiped server fetched regions of up to 80 MB over slow links, through kills, cuts and blackouts.
- **A region of 70,000 objects of 5 kB**, at 1 Gbit/s, was imported, exported and copied to a wiped server three times. No other region paused for over 0.8 s in two runs. In the third, on a very busy machine, one paused for 2 s during the import.
- **Excursions.** 74 rounds of stops, kills and recoveries matched an exact model of parents and deletions. After a recovery that could lose changes, only soundness was checked.
- **Recoveries that were cut short.** 24 rounds lost none of 48,000 changes, and none needed `--accept-loss`.
- **The SDKs.** About 200 connections were cut or stalled inside parts and pages, and 14,000 odd calls found only the one hole above.

## What was not tried

L9, L10, L18, W7, W8, W13, W16, S4, H11, D7, D9 and D11 were only read, or had their old cases run again. A region of over 2 GiB was not run.
By reading, claims with a wrong `expected_version` on claimable parts can still weigh a vehicle down, as they could at d486b28.
