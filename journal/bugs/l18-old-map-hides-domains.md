# L18. A leader with an old map commits in one failure domain

State: fixed.

**How it showed.** Seed 702446 of replication's wider random faults, the only one of 100,000 new seeds to fail. A world began with all its servers in one failure domain, and they were later given two.
One server restarted on a map from before that, and came to lead a region in the middle of a move. The region had three voters, two of them in the leader's domain, and those two acknowledged a change by themselves.
The loss of that domain's disks would have lost it.

**The cause.** A commit [needs two domains](l2-two-votes-in-one-domain.md) unless all the voters share one, and by the old map they did.

**The fix.** No plan puts three voters in one domain. So a leader that knows its map to be old, and finds that in it, takes no change until it has a new map or has handed over (`are_domains_in_doubt` in `replication/src/replica/leader.rs`).

**The tests** are that seed, and `a_leader_whose_old_map_has_all_its_voters_in_one_domain_commits_nothing_by_that` in `replication/src/tests/domains.rs`.

**The cost.** While the directory is down, such a leader's region waits. A server can only go by the domains in its map, so let every server get the new map when you change them.
