# L32. A seat is given twice

State: fixed.

**Who found it.** [The journal](../seats.md) admitted it as a limit. A model tester of operations then showed the loss on real processes.

**How it showed.** One machine had etcd and a server, and was put back to a copy from a stop of that server. Of its two partners, one was paused and the other had been cut off. 64 of 64 acknowledged objects were read as absent.

**The cause.** Only the directory remembered that a seat had been taken, and etcd kept that on a disk, which can be put back like any other.

**The fix.** No disk is believed. A seat needs the word of two processes that have run ever since the stop, and each gives it once.

- *The directory.* An embedded one has always kept notes in memory. On etcd, [most of the members' processes must be the same](h49-seat-is-void-after-etcds-election.md), or else the Raft term and one of them (`directory/src/note.rs`).
  The term alone won't do, since a restore begins the terms again. One process alone won't either: a member that is put back and one that lags could elect a leader.
- *A partner.* It remembers the first claim to each seat and answers no other. That memory passes on with its own seat. The successor repeats its claim until every partner has it (`replica/seat.rs`).

| option | verdict |
| --- | --- |
| The partners alone, with one answer enough | Unsound. With the partners cut off from each other, one successor joins the first, the machine is put back, and another joins the second. Each partner sees just what it would if the other had died during a restart. |
| Every partner must answer | Sound, but of no use: with both alive, the server can rejoin without a seat. It is the same as removing seats. |
| One chosen partner must answer | Sound, but that one's death during a restart would stop the region until an operator acts. |
| **One partner, and a directory that has not restarted** | Chosen. |

The first three are on paper. By the first row, three servers can't survive either partner's death without some other witness.
So a seat could still be taken twice if the directory were put back *with its process's memory*, and the answering partner had been cut off for the whole life of the first successor.
A process whose memory is put back is beyond these rules anyway, since a running voter would forget its votes too.

**The tests.** Each failed before the fix.

- `a_directory_that_is_put_back_gives_out_no_note_again`, in `launcher/tests/directory.rs`, has a real etcd. It copies the folders. `etcdctl snapshot restore` was not tried.
- `a_partner_that_has_heard_from_one_successor_vouches_for_no_other`, in `replication/src/tests/seats.rs`.
- `directories_and_folders_that_are_put_back_together_lose_nothing`, beside it, has random faults. Its directory gives the seat again whenever the servers have had one calm spell since, and otherwise gives none.
  Under the old rules, 51 of its first 1,000 seeds lost a committed entry.

**New seeds**, with `SEEDS=FIRST..END cargo test -p meridian-replication put_back_together`:

| rules | seeds | failed |
| --- | --- | --- |
| The old ones: the directory always gives the seat again, and a partner answers any claim | `64000000..64001000` | 67 of 1,000 |
| The first fix | `61000000..61100000` | 1 of 100,000, which is [L65](l65-returning-partner-vouches-twice.md) |
| With L65's fix | `62000000..62100000` | 0 of 100,000 |
| And with [votes that don't wait for a crawling disk](h22-crawling-disk-counts-as-a-copy.md) | `64000000..64100000` | 0 of 100,000, with 707,738 seats taken |

These seeds try the partners' rule. Their directory is a model.

**The cost.** A seat is void if most of etcd's members stop while the server is away, or if `/metrics` can't be read at etcd's client address. The server then rejoins as after a crash, which needs both its partners.
A stop waits 2 s longer if a member of etcd is silent. Two messages between servers have changed.
