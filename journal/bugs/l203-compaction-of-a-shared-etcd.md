# L203. The coordinator compacts the history of an etcd that others share

**State:** fixed. It was found by reading.

**Cause.** etcd compacts all keys or none. The coordinator did so every 30 s, [to fit into the quota](../etcd-capacity.md), whoever else was there.

**Fix.** It first proves that the history which would go is all Meridian's (`directory/src/store/etcd/history.rs`). No key may lie outside `/meridian/`, and a watch of those two ranges, from etcd's oldest revision, must show no change.
A watch never says that it has caught up, so each range takes in one empty key of ours, which is written first and ends the search. Any error or doubt means no compaction.

| option, all weighed on paper | verdict |
| --- | --- |
| Compact only with a flag. | The guide's own etcd would fill by default: in about ten minutes with 1,000 servers. |
| Look only for keys. | Misses a program whose keys come and go, such as locks. |
| Refuse a shared etcd. | Stops worlds that run well on one whose owner compacts it, and the other program may come later. |
| Write less. | Reports are the signs of life, and any steady rate fills an etcd in the end. |

A shared etcd that nobody compacts does fill. The coordinator's log says so at the first compaction that it leaves out, and that log and `meridian status` warn from half the quota on.

**Tests.** The last three in `crates/directory/src/member/tests/etcd.rs`, on a real etcd.

**Cost.** Every 30 s, two reads, one write and two to four watches, for which etcd reads the history that it holds. That runs beside the coordinator's round, which waits for it for half a second at most. `status` reads etcd's metrics once.

**What is left.** One key that an operator has written by hand counts as another program's, until it is deleted and the etcd has been compacted once. Meridian doesn't stop reporting to spare a shared etcd that is nearly full.
