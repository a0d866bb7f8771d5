# H7. Nobody served the views of a region that had its majority

State: fixed.

**How it showed.** A region took changes, but its viewers got no frames. Its two remaining servers were a minority of the cluster, or were resting after they had been slow.

**Cause.** Only a healthy standby took a region on.

**Fix.** If a region has an owner and no server has offered to serve it for 700 ms, the fittest of its three servers takes it on, however unfit that is (`balancer/src/assignment.rs`). It gives the region back as any standby does.
A server that is cut off from the region's owner takes nothing on, so it mirrors no more than before.

**Tests.** `a_region_that_runs_in_a_minority_of_the_cluster_is_served_there_and_one_that_has_stopped_is_not` and the next test, in `balancer/src/balancer/tests.rs`.

**A doubt.** With real servers on a crowded machine, frames came back within 2 s in 76 runs of 77. In the other they paused for over 5 s. Its logs were not kept, and the cause is unknown.
