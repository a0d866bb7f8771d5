# H49. A seat is void after etcd's election

**State:** open.

**Found by** a model tester of the core, on real processes.

**How it showed.** Three machines each had a server and a member of etcd. One server got SIGTERM, and the machine with etcd's leader died while it was away. Every region stopped, though a restart is promised to be safe then. 0.2.0 went on.

**Cause.** [L32's fix](l32-seat-given-twice.md) voids a seat once etcd has had an election, since a member that was put back could undo the seat's use through one.

**Fix.** None yet. The stop loses nothing, and `meridian recover` ends it, whereas L32 lost objects.

**Test.** None yet.
