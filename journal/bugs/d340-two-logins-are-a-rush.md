# D340. Two logins in a row were taken for a rush

**State:** fixed. It was never released.

**Found by** the pinned seeds, once [a rush was let in by its team's load](../one-measure-of-capacity.md).

**How it showed.** With no fault, a player was told `BUSY` by a team whose load was just over 50. `7043086 --hostile` and `113324675 --links 120` are two of eight such seeds.

**Cause.** A login counted as one of a rush if it came within 25 ms of the last.

**Fix.** A rush is over 40 logins in a second at one server. In a real rush the pace is as before.

**Test.** `forty_who_log_in_together_are_no_rush`, which was written with the fix, and the seeds, which failed without it.

**Cost.** Each server lets in up to 40 more as a rush begins.
