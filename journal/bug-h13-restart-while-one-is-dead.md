# H13. With one server dead, a restart of another stops their regions

State: fixed.

**How it showed.** One server of five was killed. Another was then stopped with SIGTERM and started again. The regions that had copies on both stayed stopped until an operator acted, though two good copies of each were running.

**The cause.** Call the voter that kept running A, the restarted one B, and the dead one C. B and C could have committed entries that A never saw, and B's disk might be an old one. So A and B [had to wait](bug-power-cut-waits-for-all.md) for C.

**The fix.** The leader removes a silent voter. Every later commit then needs both A and B, so A's memory vouches for the whole log, whatever disk B brings. The two restart the region without hearing anybody else (`Survey::is_pair_vouched_for`).

That has a price. If C was only paused, and A dies before C has caught up, then B and C must wait for A, where they used to go on. So a voter that has been silent for 1.2 s is removed in only two cases (`replica/next_voters.rs`):

- Another voter has been asked to stop. It says so in its messages, which needs no directory, and waits up to 4 s for the removal before it exits.
- The map gives the silent server no work: it has been declared lost, or was stopped or drained on purpose.

If B *crashes* in the 30 s before C is declared lost, that is two failures at once, and the region still waits for C.

**The tests** are `with_one_server_dead_another_may_be_restarted_on_any_disk` and the two after it, in `replication/src/tests/domains.rs`. The last of those shows the price, and that it isn't paid in other cases.

**The cost** is that price, and a stop that can take a second or two longer while another server is down.
