# L30. The Welcome says three copies while there is one

State: fixed. Found by a model tester of the core, on real processes.

**How it showed.** A world grew from one server to three. Changes that were acknowledged after a Welcome of 3 were on one disk.

**The cause.** The Welcome and `status` gave the number that the map planned.

**The fix.** When a plan gains copies, or a recovery is forced, the ledger keeps the number that was reached. The coordinator raises it once every region's owner reports voters in more domains (`Ledger::count_copies`).

**The tests** are `a_growing_world_claims_only_the_copies_that_every_region_has_reached` and the next, in `directory/src/coordinator/tests.rs`.

**The cost.** One or two more edits of the ledger as a world grows. The number is too low for a second or two, and for as long as the directory is down or a region is stopped just then.
