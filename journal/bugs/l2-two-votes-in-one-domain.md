# L2. A move puts two of a region's three votes in one failure domain

State: fixed.

**How it showed.** Two servers were drained, and one of their replacements was down. Some regions ended with two voters on one machine, which then acknowledged changes by itself.
And when a machine died while a copy moved between two of its own servers, the region had two votes of four left, and stopped for good.

**The cause.** The planner knew the failure domains, but replication didn't. A leader added whichever newcomer was ready, and removed whichever misplaced voter came first.

**The fix.** Replication is given the domains, and has three rules.

1. *A newcomer replaces the voter of its own domain* (`replica/next_voters.rs`). While a domain has two votes, no other domain loses its only one.
2. *An entry is committed only once two domains hold it*, unless all the voters share one. This is the Raft library's group commit. It covers a move in a world of two domains, which can't avoid
   two votes of three for one entry, and any region that an earlier release left lopsided.
3. *Of four voters, the first two may restart the region without the other two*, if neither has ever restarted (`Survey::living_half`). Every majority includes one of them, so together they know of every commit,
   and nothing more is committed once both have retired. The leader lists the two that share a domain last.

The third rule goes by the order in the log, and not by the map. Two halves with different maps could otherwise each take the other for the lost domain, and both go on.
It also means that those two can commit without the others. So `meridian recover` says that a recovery without them can lose changes. We missed that at first, and the random faults found it.

Removing the old voter before adding the new would need no such rule. But the region then stops if another voter has just died and still looks present.

**The tests** are in `replication/src/tests/domains.rs`. `a_newcomer_replaces_the_voter_of_its_own_domain_and_no_other` is the first case, and
`a_region_outlasts_any_one_domain_at_any_moment_of_a_move_within_one` kills or cuts off a domain at 63 moments of each of four moves.

**The cost.** When a domain fails in the middle of such a move, the region pauses for up to 3.5 s, where an ordinary failover takes one. A leader whose copy moves within its domain, in a region with two voters, first hands over to the other voter, which adds 3 s to that move.
A region that an earlier release left with two of three votes in one domain stops if its third voter dies before the leader has mended that.
