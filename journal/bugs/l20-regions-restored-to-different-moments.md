# L20. Regions that were restored to different moments swallow later changes

State: fixed.

**How it showed.** A site of four or six servers was restored from copies of its disks that had been made 2 s apart. The status was clean. Then 8 to 21 of 300 objects that were created *after* the restore, and acknowledged, were gone.
Reads of them never ended, nor did an export. The same happened if only one region's copies were put back.

**The cause.** Each log was sound by itself, so no comparison of a region's copies could tell. But handoffs are numbered. The earlier region gave new handoffs numbers that the later one had admitted already, so they were taken for repeats, confirmed, and dropped.

**The fix.** Both ends of each channel keep a checksum of its handoffs. A confirmation is now a *tally*, with the count and the checksum (`region/src/tally.rs`). Regions also exchange tallies whenever either has a new owner, and at each collection.
A tally that is at odds with the receiver's own log confirms nothing. Every region then stops, the status says why, and `meridian recover --accept-loss` makes them agree by [a census](../forced-recovery.md) (`host/src/host/tallies.rs`).
Stopping only those two would not do, since an object may have passed through them from a third region that still owns it too.

**The tests.** `servers_that_were_put_back_to_different_moments_stop_until_recovery_makes_them_agree`, in `cli/tests/operating/histories.rs`, runs on real processes. `region/tests/tallies.rs` has the cases, and 2,000 random restores.
Every other story and model of `region` fails if a world that has lost nothing is ever found at odds.

**What can't be helped.** An object that crossed a border between the two moments may be in neither copy. And two regions can compare nothing until both run. A change that one of them takes before then, to an object that both own, may be undone by the recovery.
All that is acknowledged after the recovery is safe. The last test in `region/tests/tallies.rs` shows both losses. If a recovery is needed before the regions can compare, [its census finds them out](l23-recovery-hides-different-moments.md).

**The cost.** The regions' [format is now 6](../stored-formats.md#format-6), and each confirmation is about 13 bytes longer. One region that was put back stops the whole world until an operator acts. Handoffs that an earlier release made are counted, but are not in the checksum.
