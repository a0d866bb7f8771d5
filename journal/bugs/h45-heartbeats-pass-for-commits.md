# H45. An owner that can commit nothing stays, and a hung disk is flooded

**State:** fixed.

**Found by** a model tester of failing disks, on real processes.

**How it showed.** The only other voter of four regions had a disk that hung. The regions committed nothing, but never counted as stopped. So new changes got no answer, and after twelve minutes those that had waited were answered `FORGOTTEN`.
Where a third voter kept the regions going, the hung server was sent 200 MB a second.

**Cause.** A server answers heartbeats without its disk. The leader took those answers for a working majority. The Raft library also takes each answer from a follower that it is probing as a reason to send up to a megabyte again.

**Fix.** An owner that has had work and no commit for 5 s stops claiming its region (`host/src/commit_watch.rs`). The region then stops like any other without an owner, and the next commit opens it again. That covers any reason for which nothing is committed.
A follower's answer to a heartbeat now says whether it waits for its disk, and its leader then repeats nothing.

**What we didn't do, and what failed.**

- The leader keeps its Raft term. If it stepped down, voters that answer and can't vote would begin a restart, which needs all three disks where a commit needs two. That is from reading, and was not tried.
- At first a follower that waited for its disk was sent no new entries either. It fell further behind, and `an_election_waits_for_a_vote_that_is_being_saved_and_does_not_begin_again` failed.
- At first the 5 s stretched as other timeouts do, and the test, which then had three servers, still failed. They are now counted in the host's ticks.

**Tests.** `a_region_whose_followers_disks_hang_stops_and_goes_on_once_they_are_well`, in the simulator's `stopped_regions.rs`, and `a_new_leader_does_not_send_it_the_same_entries_again_and_again`, in `replication/src/tests/hung_disks.rs`. That file also hangs disks among the random faults.

**Cost.** Refusals begin 10 s after the first change that can't be committed, and not 5 s. If most of the cluster's disks hang, it counts as overloaded, and the second half of that can stretch to 40 s.
A region whose every commit takes over 5 s closes and opens with each.
