# Two old disks of three can lose a change

State: impossible.

**How it shows.** Two of a region's three servers are started on old copies of their data folders at once, and the third had missed some changes. The region restarts without those changes, and nothing says so.

**Why no rule can do better.** A change is acknowledged once two disks hold it. Suppose that B and C commit one while A is cut off, and that both their disks are then put back to just before it.
Every disk now holds exactly what it would if the change had never been made, and no process is left that remembers it. A cluster in that state must restart, or none could after an ordinary power cut. So this one does too.

Waiting for all three disks before each acknowledgement would close the case, but any one failure would then stop the region. In general, a change that is acknowledged on some number of disks is lost if all of those forget it.

Two *empty* disks are different. They can be seen, so the region stops and says so.

**The test** is `two_old_disks_of_three_leave_no_trace_of_what_only_they_had`, in `replication/src/tests/impossible.rs`. It plays both histories, finds all three disks equal, and sees the loss.
