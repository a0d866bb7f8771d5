# H26. `salvage` needs a directory, just when there is none

State: fixed.

**How it showed.** After a dispute the status tells the operator to stop every server, empty the directory, and salvage the folders that are given up. `meridian salvage` then failed with "can't reach the directory".

**The cause.** It asked the running cluster for the world's config.

**The fix.** It reads that from the folder's own copy of the ledger, and asks the cluster only if that copy is missing or damaged. So it can't take another world's land by mistake either.

**The test** is `changes_on_copies_that_a_forgotten_recovery_passed_over_stay_until_the_operator_chooses`, in `cli/tests/operating/histories.rs`, which now salvages with everything off.
The first case was also run again on real processes. With every server stopped and the directory deleted, `salvage --all` wrote all 41 objects of the side that was given up. It also read unconverted folders of formats 2, 3 and 6.
