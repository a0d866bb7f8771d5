# Attempts to break the fixes

[The fixes](bugs/README.md) were read apart from the work that made them, and new cases were then tried on real processes. Each hole below was reproduced, unless its row says otherwise.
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

The rules for contradicting histories needed three rounds of repairs, and two of those rounds brought a new hole. They have since been replaced by [one rule that makes no guess](bugs/l15-the-wrong-history-stands.md).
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

A second round attacked the fixes that the first had not reached, and all that were made after b494d73. Each hole was reproduced on real processes, and its case passed after the repair. Again nearly all came from reading.

| bug | the hole | now |
| --- | --- | --- |
| [L16](bugs/l16-full-disk-ruins-log.md) | A full disk ruined the log one restart later. That came with the fix for L3. | fixed |
| [L17](bugs/l17-restart-undoes-failed-fsync.md) | A restart after a failed fsync left a hole in the log. | fixed |
| [L15](bugs/l15-the-wrong-history-stands.md) | The new rule for histories had five holes. Two could lose data, and three halted a healthy world. | fixed |
| [L19](bugs/l19-restored-site-meets-later-server.md) | A restored site takes a later server's copy for its own. | fixed |
| H9 | A safe recovery restored a crate before its bus, and so undid an attachment or a deletion. | fixed |
| H9 | Overlapping excursions kept a change to their root waiting for 20 s. | fixed |
| W3 | News of former children wasn't counted in a handoff's bytes, which brought H1 back. | fixed |
| W9 | A player's events took their states to every mirror, which multiplied them 1,800 times. | fixed |
| W5 | A hundred accounts' refusals made a bus take 1.9 s at each border. Claims with no view got round the first repair. | fixed |
| [W14](bugs/w14-busy-scans-refused.md) | Busy scans were refused with no fault. That came with the fix for H3. | fixed |
| H17 | A large set with one object in a stopped region lost its session. | fixed |
| [H21](bugs/h21-slow-watch-never-arrives.md) | A long Watch on a slow line never arrived. | fixed |
| [H22](bugs/h22-crawling-disk-counts-as-a-copy.md) | A disk that crawled still counted as a copy. Two repairs of that had holes too. | fixed |
| [D12](bugs/d12-held-changes-count-as-overload.md) | Changes that waited for a stopped region made their server refuse logins. | fixed |
| D3 | A pause of half a second passed for an overload. | undone |
| L13 | TypeScript sent a threshold just over a million, which ended the session. | fixed |

These held.

- **The log.** 150 power cuts and kills, each on the folders that the last had left, and 32 rounds of full disks lost nothing.
- **Snapshots.** In 10 rounds a wiped server fetched regions of up to 80 MB over slow links, through kills, cuts and blackouts.
- **A region of 70,000 objects of 5 kB**, at 1 Gbit/s, was imported, exported and copied to a wiped server three times. No other region paused for over 0.8 s in two runs. In the third, on a very busy machine, one paused for 2 s during the import.
- **Excursions.** 74 rounds of stops, kills and recoveries matched an exact model of parents and deletions. After a recovery that could lose changes, only soundness was checked.
- **Recoveries that were cut short.** 24 rounds lost none of 48,000 changes, and none needed `--accept-loss`.
- **The SDKs.** About 200 connections were cut or stalled inside parts and pages, and 14,000 odd calls found only the one hole above.

## The third attack: lost data

A third round attacked the fixes for restores from backups, and ran four fixes that had only been read. Each hole was reproduced on real processes, unless its row says otherwise.

| bug | the hole | now |
| --- | --- | --- |
| [L19](bugs/l19-restored-site-meets-later-server.md) | One folder from a test of a backup overwrote both true copies, in a world that had never restarted. | fixed |
| [L20](bugs/l20-regions-restored-to-different-moments.md) | Regions that were put back to different moments swallowed changes that were acknowledged after the restore. | fixed |
| [L21](bugs/l21-export-to-a-pipe.md) | An export to a pipe reported success, and couldn't be imported. | fixed |
| [L22](bugs/l22-recovery-from-a-test-of-a-backup.md) | A recovery that was forced in a test of a backup passed over the live world. The first repair failed if the folder came in a power cut, or while the directory was down. | fixed |
| [L15](bugs/l15-the-wrong-history-stands.md) | Once the history had notes from a past with more restarts, the present made none. A recovery that was forced elsewhere then set 100 of 100 acknowledged objects aside, with a clean status. | fixed |
| [L20](bugs/l20-regions-restored-to-different-moments.md) | A world on which d486b28 had once forced a recovery stopped only in part. Nothing was lost in that run. | fixed |
| [L20](bugs/l20-regions-restored-to-different-moments.md) | Changes that are acknowledged after the restore, but before the world stops, can be undone by the recovery. That was 8 of 149 in one run, 11 of 67 in another, and none in two more. | left; `recover` and the guide now say so |
| [L22](bugs/l22-recovery-from-a-test-of-a-backup.md) | A suspended machine could doubt a true recovery when it woke, and halt the world. This was found by reading. | fixed |
| [L22](bugs/l22-recovery-from-a-test-of-a-backup.md) | If every live server's disk has been replaced since the test, and no change has been made since, the test's recovery stands. All 100 objects were set aside. | fixed |
| [L22](bugs/l22-recovery-from-a-test-of-a-backup.md) | That repair let a sighting from a time when all clocks were ahead spread to other servers, so that a tested recovery stood. | fixed; a true recovery can still be doubted then, which loses nothing |

These held.

- **Restores to different moments.** Eleven worlds of two to six servers and up to 144 regions were restored from staggered backups, four of them from older releases' backups. Some had a server down, a restart or a power cut around the recovery.
  Each came back whole. No object that was created after the restore was lost, and no id was in two regions. Objects that had crossed a border between the backups' moments could be gone, which `recover` says. Four more worlds went back to their own disks, and lost nothing.
- **No healthy world halted.** That covers 40 rounds of kills, pauses, empty and old disks and forced recoveries under changes of every kind, and 11 runs of random faults. It also covers upgrades from three older builds under load, and 15 meetings with a server on its old lone folder.
- **Tests of backups.** The tested folder, or the tested directory, came back in a power cut, after nine restarts, after a recovery of the live world, and with the directory down or emptied. Nothing was lost. A recovery behind a partition halted both sides, and two hung servers that woke after a true one halted nobody.
  With only one witness left, a second server halted beside the tested folder, and the regions stopped.
- **L9.** In 12 rounds, recovery was forced on copies with changes that were never committed, and no later change was lost. d486b28 lost six objects' changes in its third round.
- **L10.** Exports went to pipes, links, full disks and the same file six at a time, and were killed in the middle. Each left a whole backup, old or new, or reported its failure.
- **L18.** In four runs a leader had a map from before the domains changed, and one domain then lost all its disks. None of 107,000 changes was lost. No run reached the seed's own case of three voters.
- **W13.** In 15 rounds an operator repeated `recover` while one server was cut off, in one direction or both. No recovery went ahead, and nothing was lost.
- **Two slow servers.** Six rounds with a further fault lost none of 135,000 changes.

H22's patience in elections and the handoff window's share for a stopped region were only read, and were in the builds that the random faults ran on. L10 was not run under emulated power cuts again.

## The third attack: everything else

A third round attacked the rest of what was left unread, and the fixes that were made after 78aefb7. Each hole was reproduced on real processes. Again all came from reading.

| bug | the hole | now |
| --- | --- | --- |
| [W3](bugs/w3-deleted-parent-stays.md) | A parent that was kept for a late child was kept up to date wherever it went. So a player who replayed an old Watch during any failover was sent another player's place and data, from a kilometre away. That came with the fix, and was never released. | fixed |
| [W3](bugs/w3-deleted-parent-stays.md) | Each deletion or hiding of a vehicle whose cargo was in doubt waited 2 s for its refusal, and its writer's moves waited behind it. With one retry a second, 126 of 200 moves were late. That came with the fix too. | fixed: none late |
| [H25](bugs/h25-reads-of-a-stopped-region-starve-the-rest.md) | Reads that waited for a stopped region used up a server's room for reads. Deleted objects of running regions stayed in bystanders' sets for as long as it was stopped. | fixed: 0.25 s |
| [H23](bugs/h23-stopped-region-holds-the-handoff-window.md) | Handoffs that waited for a stopped region kept their server's whole window, so 2,000 objects took 15 s to cross between running regions. That came with the fix for H1. | fixed: 0.2 s |
| [H24](bugs/h24-pausing-server-puts-refusals-off.md) | A server that kept pausing put refusals off for 26 s, and left some changes unanswered. | fixed: all 12 answered, the slowest in 10.4 s |
| [H9](bugs/h9-bus-frozen-by-stopped-region.md) | An attachment within a running region waited 2 s if its parent's home had just stopped. | fixed: 30 ms |
| [W19](bugs/w19-config-takes-bad-input.md) | A config's third region count, and a threshold's surplus digits, were dropped in silence. | fixed; read, not run again |
| the status | It called regions stopped when their owner was only silent to the directory. | fixed |
| [H12](bugs/h12-failing-disk-counts-as-copy.md) | A disk's thread that stuck between two writes was never reported. Only a debugger could cause that. | fixed |
| [H27](bugs/h27-reads-queue-behind-a-stopped-region.md) | An SDK's reads of running regions queue behind its reads of a stopped one: 9 s and rising, at 50 reads a second. No deadline is promised for reads. | fixed later: 0.12 s |

These held.

- **Views.** Twelve players reconnected about 2,300 times in five runs, with riders, vans that jumped every 15 ms, layers and faults. No version went back, no event came twice, nothing was sent out of sight, and every set ended exact. A subscriber heard none of 5,100 events twice or before its state, and lost none while it stayed connected.
- **A vehicle whose cargo is in doubt.** Each of 14 ways to delete, hide or move it was either refused, or shown to its viewer. Each that was refused was accepted once the region was back. A viewer that lost its layer was sent nothing more of it. It still keeps, as last seen, a vehicle that was hidden after its cargo's last change.
- **Refusals (W16, W18).** One server at a time was paused for up to 7 s, also in bursts, and none of 24,000 changes was refused as `UNAVAILABLE`. With a region stopped as well, 4 of 6,100 were, each through a server that was being paused. Of the three that we looked at, one was for an id whose home was the stopped region, and two were attachments.
- **The lease (S8).** In 8 splits, nothing private was sent or accepted after a revocation. Disks that took 1 s for each write didn't freeze a player with a private layer.
- **Deletions (W7).** 160 children went with their parents after 12 idle minutes, while some homes were stopped. After a power cut and a recovery, all were still remembered nine minutes later.
- **Terms (W8).** 24 claims of six kinds went unread through two recoveries. Each was then told its term.
- **Riders (W17).** 36 nested riders came off where they had been. But that case passes without the fix too, so it only shows that W17 has no sibling among deletions.
- **Two slow servers, and then another fault.** In 17 rounds nothing hung, and every region was back within 0.8 s of the healing. But with two of a region's disks at 1.5 s for each write, the loss of the third server held it up for 12 to 38 s.
- **Fuzzing.** At f763cc9e, ten minutes of extreme messages (314,000 of them) and ten of garbled connections (86,769) found nothing. Nor did eight more minutes of the messages at 23d5f83a.
- **Limits and commands.** 29 origins (S4), 15,000 strangers at every port (S5), ten pauses in turn (H4), each thread held in turn (H11), slow readers, 22 extreme configs, nine kinds of orderly stop, and 65 bad commands.
- **D7 and D11.** Ten copies of a running server's folder were salvaged, and a starved server told its unread writers within 0.5 s.

One account that reconnects to a set of 100 MB and reads nothing costs a server 1 GB, which security.md's costly player covers.

## The last fixes

A further round attacked what was fixed at the very end. Seventeen true recoveries all stood beside [L22's inherited sightings](bugs/l22-recovery-from-a-test-of-a-backup.md), and the hole that they found is in the table of lost data.
The first fix of [W24](bugs/w24-refused-for-a-region-that-is-not-needed.md) brought H24 back, and was narrowed. H24's case then passed in 72 runs.

## The fourth attack: backups and recoveries

This round attacked the rules for restored backups and forced recoveries at b03d9c58. Each hole came from reading, and was then reproduced on real processes, unless its row says otherwise.

| bug | the hole | now |
| --- | --- | --- |
| [L23](bugs/l23-recovery-hides-different-moments.md) | A recovery that came before the regions had compared their tallies left an object with two owners. So did a recovery of only some regions, and then a restart. | fixed |
| [L24](bugs/l24-tested-folder-without-its-ledger.md) | A tested folder that had lost its ledger passed over the live world. So did one that an earlier release had tested. The first repair failed if the live world had had a recovery too. | fixed |
| [L25](bugs/l25-wrong-clocks-hide-a-test.md) | Servers whose clocks had been ahead when they started had no evidence against a later test. Two siblings were shown in virtual time. | fixed |
| [L26](bugs/l26-test-gives-up-the-live-world.md) | A test gave up the live world's own recovery. The wrong side stood only in virtual time. | fixed |
| [H28](bugs/h28-tested-folder-stops-live-servers.md) | A tested folder made both live servers exit as replaced. | fixed |

These held.

- **On real processes.** A tested folder halted alone with the directory up, also when the test had replaced the other servers. If the test had taken a change, all halted in a dispute. The first cases of H26 and W19 passed.
- **Copies that had left a crawling disk ([H22](bugs/h22-crawling-disk-counts-as-a-copy.md)).** In four runs the power was cut while five of nine regions had such copies elsewhere. Then the slow server stayed dead, or another did, or the slow one came back on an old disk, or another had been drained first.
  None of 16,000 changes was lost, and `--if-safe` was enough where a recovery was needed.
- **Exports.** Thirty exports each had all 100 objects, while those were attached to each other across regions and a server was killed three times. Three were imported twice into new worlds, which then had all 100.
- **By reading only.** An express link that is open already is told of no new recovery, but it carries only votes and signs of life, which a recovered region never sends to a copy that it has passed over.
  An export during a census waits, or finds its objects through their homes. An interrupted import, the mark on an only copy and the reading of salvaged copies showed no hole.
- **The README's limits that concern data.** Each argument holds. Two had no test that showed them, and now have: [the true recovery that wrong clocks put in doubt](bugs/l22-recovery-from-a-test-of-a-backup.md#what-cant-be-helped), and [the object that crossed between two backups' moments](bugs/l20-regions-restored-to-different-moments.md).

This attack ran no new case against full disks, damaged logs or failure domains.

## The fourth attack: everything else

This round attacked the fixes that had only been read, and all that were made after b03d9c58. The main tool was a new scenario, `simulate --tumble`, in which a few objects change parents in bursts while feeds are late.
We also ran variations of it, which we didn't keep: with a long stop, forced recoveries, crawling disks, or small slices of snapshots.

| bug | the hole | now |
| --- | --- | --- |
| [W25](bugs/w25-parent-leaves-before-its-last-state.md) | A parent left a subscriber's set too early, and came back in an earlier state. That came with the fix of D13, and needed no fault. It showed in simulation. | fixed |
| [D17](bugs/d17-ancestors-outlast-their-child-by-a-frame.md) | D13's fix missed a grandparent. After the repair, 4 of 8,000 seeds still kept an object for one frame too long. | partly fixed |
| [L24](bugs/l24-tested-folder-without-its-ledger.md) | The first fix went by a recovery's number, which the live world and a test usually share. On real processes the live copies of 7 of 9 regions were set aside. | fixed |

These held, all in simulation.

- **Late children (W20, W21, W23, W25).** About 19,000 tumbles had no wrong answer but W25, and the 8,000 that followed its fix had none. Nor had 6,000 more with distant players, or over 6,000 with gaps in feeds, small slices and subscribers that change their areas.
- **Refusals (D14, H27, W22, W24).** In 2,500 worlds a region stopped for 20 or 30 s, mostly with other faults, while objects crossed borders and new clients read and changed them. None of 155,000 refusals was false, and nothing hung.
  Five reads took 17 s, and in the three runs that we looked at, other faults had lasted for 12 s of that.
- **The check of claims (L23).** 4,844 forced recoveries amid excursions stopped no healthy world.
- **Crawling disks (H22).** 1,000 worlds had one or two such disks, and then crashes, lying disks, power cuts, drains or forced recoveries. None broke a promise.
- **Starved servers (D3).** In 68 cities one or two servers had 8 to 25% of their CPU, and a third then crashed, paused or got a slow disk. None gave a wrong answer. The newest rules made no difference there: near objects paused for 7.1 s on average, and 7.2 s without them.
  In one city two servers were found slow again as they returned, so that it had not come to rest 35 s after the faults. Its regions were all in order.

D9, D15, D16, D18, H28, H29, L25, L26, W17, W26, W27, W28 and the last repairs of L24 and D14 were read with their neighbouring cases in mind, and showed no hole.

**Tests that had never been seen to fail.** We took out the fixes of H21, H26, both halves of W19, D3's rule for hosts that wake late, H24's long absence, and the directory's lock (T5). Each one's test failed.
H21's test began behind the socket, so `a_watch_may_trickle_in_for_longer_than_a_silent_client_is_given` now plays it on a real one. We also took out one or more rules of each of W24, W25, D15, D17, H22, H27, H28 and L23 to L26, and saw a test fail for each.

## What was not tried

D9, D16 and W17 have been read twice, but no new case was aimed at them. The last repairs of H12 and of the status were only read, or had their own cases run again. Whether any test notices if a host leaves out of its heartbeats that it wakes late was not tried. A region of over 2 GiB was not run.
