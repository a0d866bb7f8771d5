# L65. A partner that was no voter for a while vouches for a second successor

**State:** fixed.

**Found by** replication's random faults, in one of 100,000 new seeds. It was not shown on real processes, where the directory would also have had to give the seat twice.

**How it showed.** A server took its seat while one partner was cut off. That partner was dropped, and later added again under the same id. The server was then put back, with its seat, and that partner vouched for it. Ten committed entries were lost.

**Cause.** A successor tells each partner that it has taken the seat, so that none [answers a second claim](l32-seat-given-twice.md). It gave up on a partner that ceased to be a voter, and never told one that became a voter.

**Fix.** It tells every present voter that hasn't answered. A partner also keeps a claim while the claimant is no voter (`replication/src/replica/seat.rs`).

**Test.** `directories_and_folders_that_are_put_back_together_lose_nothing` keeps the seed, 61034873.

**Cost.** One more message and its answer for each new voter.
