# Replication: what the library does, and what we do

## Problem

Each region needs its log on two disks of three before anyone is told of a change. One server may
hold 400 groups that do nothing, or one that takes 50 MB a second. A slow disk must not look like
a dead server, a dead leader must be replaced in about a second, and a seed must replay it all.
Restarts have [an entry of their own](rejoining.md).

## Options

`raft` 0.7 and `raft-engine` 0.4.2 were chosen before this crate was begun. The question was how
much of each to use. These were decided by reading their source; only the choice was built.

| part | the usual way | ours | why |
| --- | --- | --- | --- |
| Driving Raft | `RawNode` and `Ready` | `Raft` itself | `Ready` holds *all* of a follower's messages behind its fsync, heartbeat answers included, so slow disks depose a leader. It also applies only what the local disk has, so a leader's slow disk delays what two others have saved. |
| Time | `tick` | our own deadlines | `tick` draws from the thread's random source. Ours also discount a stall of the process, and let the placement's next choice stand first, so votes rarely split. |
| Learners | entries in the log | known to the leader alone | They count for nothing. Rejoining takes two commits, not three. |
| On the wire | Protobuf | our own struct | No peer's bytes reach protobuf 2.28's parser (RUSTSEC-2024-0437). |
| On disk | an engine entry for each Raft entry, snapshots elsewhere | an engine entry for each *record*, never overwritten | A snapshot and the truncation it allows are one atomic write, and the real and simulated disks replay through the same function. |

## Choice

The right-hand column. Only acknowledgements, votes and promises wait for the disk. A log grows
to between three and five times its snapshot, at random, so replicas don't take theirs together.
Memory keeps it back to the snapshot before last. ([Since changed](write-path.md).)

The engine can't tell a torn write from damage earlier in its last file, and drops both silently.
It also drops all files before a missing one. So a 16-byte file beside the log counts the records
fsynced. A log that falls short of it is set aside, or refused if it is the only copy.

`cargo run --release -p meridian-replication --example cost` plays 10 s in one thread. Cores are
wall time for all servers together, with encoding and without disks or sockets. One run, on a
shared 32-core machine at a load average of 67, so take them as upper bounds:

| load | cores | one disk holds | and opens in |
| --- | --- | --- | --- |
| 1,024 idle regions on 8 servers | 0.033 | under 1 MB | 8 ms |
| the same, each with 50 small entries a second | 0.55 | 16 MB | 227 ms |
| 1 region, 50 entries of 1 MB a second, 10 MB of state | 0.030 | 44 MB, of 500 MB proposed | 59 ms |

In virtual time, with fsyncs of up to 3 ms, the tests hold failover to between 0.6 and 1 s, and the
longest gap between commits to under 60 ms while a leader returns or a region moves to three other
servers. With real processes (`meridian bench city --side 4 --scale 0.02 --servers 4 --seconds 35
--faults wipe`, and `rollback`) the worst client's pause was 836 and 826 ms.

## Wrong guesses

- We took the least log worth a snapshot to be free to choose, and chose 128 kB. The second row
  above then took 998 ms to open. The likely cause is that the engine reads and checks a whole
  batch for each region in it. At 32 kB it took 227 ms, though on a machine whose load varied.
- The tally first counted fsyncs. Reading the engine's start-up showed that a missing *early* file
  would pass that check and lose an idle region. It now counts records.
- We expected two messages for each entry and follower, and two for each heartbeat. The test
  counted more: the library probes a follower that answers a heartbeat with an entry in flight.
  That is how it notices a lost append, so we left it.

## Limits

- The tally is fsynced twice a second. Damage to the last half second of the log *together with* a
  power cut passes for a torn write. With other copies that is just an old disk.
  [L34](bugs/l34-flipped-bit-in-last-write.md) later dealt with that.
- From its source, the engine panics at start if a file other than the last was cut exactly between
  two batches. The operator must then empty the folder.
