# Trusting a restart that was planned

## Problem

A restarted replica is a stranger, since its disk may be old ([rejoining](rejoining.md)). So in a rolling restart each region spends a while with two voters, or with three of which one is dead.
If another server crashed then, the region stopped until that very server returned. With five servers, one crash left 15 of 36 regions stopped for good, while four servers ran with all their disks.

## Options

| design | verdict |
| --- | --- |
| The stopping voter tells its partners how far its log went, and a survey counts that as its answer. | Needs no directory. But both partners hold the testament, so across a partition each could restart the region, with the returned server's old disk as the second voter of the later one. On paper. |
| A random token on the disk, which the peers remember and spend | The same hole: the token is spent only at the peers that can be reached. On paper. |
| A token on the disk and in the directory | Safe, since the directory spends it once. But it vouches for a folder, and not for each region's log in it, which may be damaged. |
| **The directory keeps what each voter had, and hands that out once** | Chosen. Nothing is written to the data folder. Any log that has the voter's last saved position can fill its *seat*, and an old or empty one can't. |

With a seat, the successor bears the old id. That needs no new rule in the survey: to Raft the voter has slept. It also saves the two changes of voters that each restart made in each region.

Three details were needed.

- **A restarting server keeps its votes.** Leaders used to drop any silent voter that the map gave no work, after five election timeouts. That would have removed the seat while its server was away. The map now tells a restart from a drain.
  The price: if a second server *crashes* and returns while the first is still away, their regions wait for the first, or for 30 s until it is lost and only if they have a leader. Before, they waited for the second.
- **No seat is taken after a stop of all.** A copy of the whole site, with its directory, would go on in the same terms as the original, and a fork between them could not be seen. So a seat waits for a message from a voter that still bears its id.
- **The vote isn't recorded.** The successor acts as if it had voted in the last term. A note that comes back with an old directory is then harmless beside a true disk.

## Evidence

`crates/replication/src/tests/seats.rs` crashes a second server at 44 moments of a restart, in three roles. Its random faults add orderly stops, backups of the stopped disk, and starts without the directory.
`SEEDS=100000..120000` passed, with 116,731 seats taken. With a seat given out twice, the same faults lose a committed entry, so they can see that.

## Limits

- The directory must be up at the stop and at the start, and an embedded one must not restart in between. Otherwise the server rejoins as a stranger, as before.
- Putting back both etcd and the server's folder, from copies made during that one stop, gives a seat twice.
- The simulator has no orderly restarts, so only replication's own faults and real processes cover this.
