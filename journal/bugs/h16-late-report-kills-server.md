# H16. A restarted server exits when a paused etcd wakes

State: fixed.

A server was restarted while etcd was paused. When etcd woke, it made the dead predecessor's last writes, which had no guard and so could land after the new process's. The new process took that report for a running rival with more uptime, and exited.

Now every report is written under a guard, so a late one fails. And no process gives way to a report that merely lies there: a rival must write twice more while it is watched (`directory/src/reporter.rs`).

The test is `a_dead_predecessors_late_report_turns_nobody_out`.

The guide also said that a world must be created again if a region's first servers die before their first write. Such a region holds nothing, and `recover` can start it empty, which the guide now says.
