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
- **No seat is taken after a stop of all.** A copy of the whole site, with its directory, would go on in the same terms as the original, and a fork between them could not be seen. So a seat waits for the word of a living voter.
- **The vote isn't recorded.** The successor acts as if it had voted in the last term. A note that comes back with an old directory is then harmless beside a true disk.

## Evidence

`crates/replication/src/tests/seats.rs` crashes a second server at 44 moments of a restart, in three roles. Its random faults add orderly stops, backups of the stopped disk, and starts without the directory.
`SEEDS=100000..120000` passed, with 116,731 seats taken. With a seat given out twice, the same faults lose a committed entry, so they can see that.

The simulator's `--restarts` makes every kill an orderly stop, and adds restarts to storms, some with the disk of an earlier stop. 400 seeds from 7200000 and 200 from 172000000 broke no promise, and took 1,229 seats.

## What broke the first version

Each has a test that failed before its fix. The first three only wasted the seat, so that a second crash stopped the region as if there had been none.

| fault | cause | fix |
| --- | --- | --- |
| A stop that took 20 ms more lost the seat. | The process lived on as a stranger while it wrote its note. It rejoined, and its leader dropped the old id. The tests had killed it within 20 ms. | After `vacate` it takes no part. |
| So did a slow disk. | A seat may name entries that were committed without that disk, and the process didn't wait for its last write. | It waits, for up to 2 s. |
| So did a snapshot. | Replaying a log may ask for one, and a replica with any write in flight gave its seat up. | That write doesn't matter, since the whole log is on the disk already. |
| An old disk was shown as a voter before it had caught up. | A process had run without the directory, and so left the note there. Its folder was then put back from that stop, and any word from an old partner made it take the seat. That alone lost nothing. But the random faults took it for mended, wiped another disk, and lost entries (one seed in 12,000). An operator might do the same. | Only a Raft message for the seat's own id will do. A partner that has dropped that id sends none. A leader's first words to the stranger are ignored for three heartbeats, so that its next heartbeat to the old id comes in time. |
| **A copy was given a garbled snapshot.** | A large snapshot crosses in parts, under its sender's id and a number that each process counted from 1. A successor bears the same id, so a receiver joined its parts to those of its predecessor's snapshot, up to 20 s later. Seed 7296 of `so_do_they_among_planned_restarts` shows it. | The numbers start at random. Anything else that is named by a replica's id must allow for a seat too. |

On three real servers with etcd, under writes, one was restarted and another killed while it was away, three times. Before the fixes, two of the three rounds each left 2 of 16 regions stopped. After them none did. That is one run each, on a busy machine.

Seats are now among the faults of a changing cluster too (`wider_faults.rs`), and are restored with whole sites (`forks.rs`).

## Whose word counts

A message for the seat's id turned out to prove too little. It could come from a former partner that had missed its own removal, or be a heartbeat that was seconds on its way.
Either made an old disk a voter, after another process had replaced the seat's voter. A story shows each. The message lacked two facts: that it is new, and that its sender would know.

| option | verdict |
| --- | --- |
| Take the seat, and show it as a learner until it has seen a new commit | Mends the display only. A survey trusts any voter that bears its id, so a revived one could still vouch for a pair. On paper. |
| A process that starts without the directory spends the note later | It may never reach the directory. |
| **Ask, and take the seat only on an answer** | Chosen. |

The successor sends a *claim* under its own random id, so any answer is newer than the process. Only a voter answers without which the others could have done nothing, in every set of voters that either log has yet to leave.
With at most four voters and one of them away, every commit needs all the rest. So that voter has every change of voters since the stop, and would know of a replacement.
The exception is that the first two of four can restart alone, so the last two don't answer for each other. The claim goes out with the first survey, so it costs no time.

## Limits

- The directory must be up at the stop and at the start, and most of its members must run in between. Otherwise the server rejoins as a stranger, as before.
- Putting back both etcd and the server's folder, from copies made during that one stop, gave a seat twice. That was [a bug](bugs/l32-seat-given-twice.md), and no limit.
- The simulator's orderly restarts (`--restarts`) leave seats, but don't first hand their regions over.
