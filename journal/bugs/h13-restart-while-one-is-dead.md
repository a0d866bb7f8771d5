# H13. With one server dead, a restart of another stops their regions

State: fixed.

**How it showed.** One server of five was killed. Another was then stopped with SIGTERM and started again. The regions that had copies on both stayed stopped until an operator acted, though two good copies of each were running.

**The cause.** Call the voter that kept running A, the restarted one B, and the dead one C. B and C could have committed entries that A never saw, and B's disk might be an old one. So A and B [had to wait](power-cut-waits-for-all.md) for C.

**The fix.** The leader removes a silent voter. Every later commit then needs both A and B, so A's memory vouches for the whole log, whatever disk B brings. The two restart the region without hearing anybody else (`Survey::is_pair_vouched_for`).

That has a price. If C was only paused, and A dies before C has caught up, then B and C must wait for A, where they used to go on. Likewise, if C wakes after B has stopped, A and C wait for B. So a voter that has been silent for 3 s is removed in only two cases (`replica/next_voters.rs`):

- Another voter has been asked to stop. It says so in its messages, which needs no directory, and waits up to 6 s for the removal before it exits.
- The map gives the silent server no work: it has been declared lost, or was stopped or drained on purpose.

If B *crashes* in the 30 s before C is declared lost, that is two failures at once, and the region still waits for C.

**The tests** are `with_one_server_dead_another_may_be_restarted_on_any_disk` and the two after it, in `replication/src/tests/domains.rs`. The last of those shows the price, and that it isn't paid in other cases.
`a_server_may_be_restarted_just_after_another_has_died`, in `cli/tests/operating/lifetime.rs`, has real processes.

**The cost** is that price, and slower stops. One takes at least 0.9 s, so that a server which has only just died is noticed, and up to 6 s more while another server is down.
