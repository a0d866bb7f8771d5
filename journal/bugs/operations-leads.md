# Six smaller faults of operation

**State:** fixed.

**Found by** a model tester of the operator's tools, by reading. Each was then shown by its test.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A write to etcd was made, and reported as lost to a rival. An order could then be given twice. | A member died before it answered. The repeat at the next member found its guard changed by the first try. | Such a write ends with an error, which means that its outcome is unknown. Comparing values would not do, since two takers of a note write the same one. | `crates/directory/src/member/tests/etcd.rs` |
| A server with 16,384 regions could not report to etcd. | The report passed etcd's limit of 1.5 MiB. | Any value of 1 MiB or more is compressed, so a long order to recover is covered too. `etcdctl` shows such a value as zstd. | The same file |
| A halted server that the directory let in again exited, if its program's file had been replaced. | It started itself again by that file's name. | It falls back on the running program. | `crates/cli/tests/operating/waits.rs` |
| After a slow server was removed, a single slow one lost its copies as if it were one of two. | Only a server's own word ended its slowness. | Servers that leave the map are forgotten. | `crates/host/src/stand_ins.rs` |
| With one server dead, SIGTERM took 20 s. | The server waited for the dead one to take its regions. | It stops once all that is left is meant for silent servers. Those regions elect an owner, as they did after the wait. | `crates/cli/tests/operating/waits.rs` |
| `meridian up` was interrupted within 20 ms of creating its world, and was never ready again. | Only the founding processes start regions empty. | A file marks a first start that has yet to end. While it is there, `up` forces the recovery of regions of which no server has a copy. Such a world's versions begin with a leap. | `crates/cli/tests/operating/up.rs` |

**Cost.** The directory links zstd.
