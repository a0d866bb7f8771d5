# L23. A recovery hides that regions were restored to different moments

State: fixed.

**How it showed.** A site of six servers was restored from copies of its disks that had been made at different moments. One server's copy was missing, so its regions needed `meridian recover`.
Afterwards two other regions each owned the same object, at different versions, and the status showed no such problem.
The same happened when the regions had stopped as they should, recovery was forced on only one of them, and all servers were then restarted. Both cases now end with one owner on real processes.

**The cause.** [Tallies](l20-regions-restored-to-different-moments.md) show only that two regions disagree about their own handoffs. The object had passed through a stopped region, so the two that owned it had no disagreement.
The recovery then began a new epoch, in which every tally starts afresh. Its census took each region that wasn't recovered at its word.

**The fix.** In a census each region tells each home which of its ids it holds. The home now checks those claims (`Claims`, in `region/src/census.rs`).
No record passes from one epoch into another, so only one region can have held an id as the epoch began. And a home that has lost nothing had a pointer for it.
A home that gets any other claim gives no verdict, and every region stops, as for tallies that are at odds. `meridian recover` says so, and a second recovery, of all regions, makes them agree.
The finding is part of the home's state, so no failover or restart loses it.

Comparing the stopped copies' tallies before the recovery would not do. If the object passed through a region that is as old as the first owner, the recovery explains the only disagreement.

**The tests.** `also_if_a_missing_server_calls_for_a_recovery_before_the_regions_can_compare`, in `cli/tests/operating/histories.rs`, runs the case on real processes, with a power cut before the second recovery.
`region/tests/tallies.rs` has 2,000 random restores. The models and stories of `region` fail if a census finds a claim at odds in a world whose other regions have lost nothing.

**The cost.** The regions and the data folder are in [format 7](../stored-formats.md#format-7). While a census lasts, a home keeps up to 16 bytes more for each of its ids.
Such a restore needs `recover --accept-loss` twice. A census that an earlier release began is not checked.
