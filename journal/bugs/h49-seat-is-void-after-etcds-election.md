# H49. A seat is void after etcd's election

**State:** fixed, if most of etcd's members run throughout the restart. Otherwise no safe rule exists, as shown below.

**Found by** a model tester of the core, on real processes.

**How it showed.** Three machines each had a server and a member of etcd. One server got SIGTERM, and the machine with etcd's leader died while it was away. Every region stopped, though a restart is promised to be safe then. 0.2.0 went on.

**Cause.** [L32's fix](l32-seat-given-twice.md) voids a seat once etcd has had an election, since a member that was put back could undo the seat's use through one.

**Fix.** A note names the processes of etcd that ran when it was left. Its taker writes a random receipt in its place, and reads that back from each member. Most of the named processes must show it (`directory/src/note.rs`).
Any two majorities share a process, and a process that has applied one receipt shows no other. So elections don't matter. A process whose state a leader has replaced with a snapshot counts as restarted.
A restarted member still counts if another has seen no election, as before.

Requests for a note are tried three times, and one failed report no longer keeps a server from leaving one, since either may fall into the election.

| option | verdict |
| --- | --- |
| Most processes are the same, with no receipt | Unsound. A follower may hold the taking without knowing that it is committed, and a leader elected by a member that was put back then overwrites it. On paper. |
| One process is the same | Unsound: it may be the one that lagged. |

**What can't be helped.** Say that the restarting server's machine reboots, with its member of etcd, and a second machine dies meanwhile. The third sees just what it would if it had been cut off, the other two had gone on,
and the first had then been put back. That is L32, so the seat is void, and the regions wait for the second machine or for `meridian recover`.
Nothing that the first machine saves can tell the two apart, since a copy has it too, and the third hears nothing from either in both stories. Only a witness on a fourth machine can, so etcd on machines of its own is spared.
`a_note_outlasts_the_restart_of_one_member_of_etcd_and_the_death_of_the_leader`, in `launcher/tests/directory.rs`, is expected to fail.

**Tests.** `a_note_outlasts_the_death_of_etcds_leader_just_before_or_after_it_is_left`, in `launcher/tests/directory.rs`, has a real etcd. The rule has a table of cases beside it.
On real processes the regions also went on with the leader's machine frozen instead of killed, and with either fault just before the SIGTERM.

**Cost.** A stop and a start each ask every member for a read and for its metrics. If etcd loses its majority just then, they wait three times as long before they go on without a seat.
