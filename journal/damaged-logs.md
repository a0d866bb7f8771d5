# Reading a damaged log

## Problem

A server that found any damage set its whole log aside. With one flipped bit in each of three logs, in different regions, all 16 regions had no copy left,
and `salvage` refused to read them. A flipped bit in `identity.toml` did the same, or kept the server from ever starting.

Keeping more is dangerous. A damaged record may have been any region's last, and may no longer say whose. A copy that has lost its end looks just like an old disk,
and [two of those can lose a change](bugs/two-old-disks.md) with nobody noticing.

## Options

| option | verdict |
| --- | --- |
| Keep each region up to its first damaged record | Two such copies and a laggard restart the region without acknowledged entries. Argued. |
| Keep them, with a flag that surveys respect | A new state in the protocol that has had the most bugs. It helps only a region with two damaged copies. Not built. |
| Replace raft-engine with a log of our own | We would still have to read its files, for every earlier release. Not built. |
| **Keep a copy only if it has provably lost nothing** | Chosen. Any other counts as empty, which [rejoining](rejoining.md) already handles. |

## How a copy is proved whole

| part | what it gains by itself |
| --- | --- |
| Each region's records are numbered, and each write counts all records. Both were there already. | If the last numbers add up to the count, every lost record has a known owner. |
| A checksum in each record, of 6 bytes | The engine has one for a whole write, which holds many regions. Ours is in a field that older releases ignore, so the log's format stays. Older copies are saved afresh once. |
| Records are found without their footer | Damage to lengths, footers and file headers costs nothing. |
| The engine's CRC points to a single flipped bit, and our checksum confirms it | One bit in a write costs nothing, even in a world of one server. The CRC alone would be fooled by 3% of wider damage in a write of 16 MB. |
| The tally lists each region's last number, twice a second | A lost sector costs only its own regions, and not every quiet one. |
| A gap is bridged if the next entry follows one of its own term | A lost header, or a lost snapshot whose entries are still there, costs nothing. |

One reader now serves sound and damaged logs, so the read-only file system for the engine is gone. The engine's version is pinned, and each start checks that the engine holds the records that we found.

The small files have no other copy to catch up from. `membership.json` and `directory.json` are written twice. The label needs no spare, since its server knows what it should say, and a checksum keeps other servers' labels far from that.

## Evidence

`replication/src/tests/bit_flips.rs` plays four servers in virtual time, puts their writes on real disks, harms each in 1 to 7 places, and restarts them. It finds the regions that were hit by searching the files
for their records. Each copy must come back exactly or not at all, and one that wasn't hit must come back, unless the tally is old or it or the log's end was hit. A region must run again just if two copies are left.
`SEEDS=0..3000` passes: about 10,600 regions ran again, and 7,500 stopped. It fails at seed 0 if any damage gives all copies up, and at seed 3 if records of unknown regions are ignored.

On real servers under load, one bit was flipped in every file of all three folders, four times over. None of the acknowledged objects was lost, and no operator was needed.
`salvage` read all of 1,050 randomly damaged logs of formats 1, 2, 3, 6 and 7.

## Wrong guesses

- We took damage for one batch if it was no longer than the largest footer that those records could have. Seed 229 hid a small last batch within that bound, with the tally damaged too, and a copy that had lost an entry passed for sound. Now the lengths or the footer must prove the size.
- The last numbers were first written only by the upkeep thread, so a server that ran for under 0.5 s had none. Seeds 16 and 37 gave up sound copies.

## Tests that changed

The tests of damage demanded that the whole log be given up, or refused. They now demand that each copy is exactly as it was saved or absent, that an only copy is refused if any is absent, and still that the damaged files are unchanged.
The test of the only copy after a recovery flipped a bit in a file's header, which now costs nothing. It cuts the file short instead.

## Limits

- If a log's end is gone or illegible, all its copies are given up, since the tally may lag.
- A log that holds one only copy is refused if any of its copies has lost something.
- Damage is found at a start, or when a rewrite reads it. Nothing scrubs a running server's files.
- A client's data inside an illegible stretch could pass for a record. It would have to guess the very numbers that were lost, or the count gives it away.
