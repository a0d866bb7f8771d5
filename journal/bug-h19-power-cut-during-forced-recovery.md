# H19. A power cut during a forced recovery leaves the region waiting for the operator

State: open.

**How it shows.** `meridian recover` is under way. The chosen server has listed the recovery in the ledger, but has not yet saved it in its log, which takes a few milliseconds. The power fails. Every server
then returns with its disk, but the region stays stopped until the operator runs `meridian recover --accept-loss` again. Emulated power cuts found it, in a run of five servers that are drained and recovered.

Nothing is lost. We cut the power at 18 moments in and around that window, and repeated the command where it was needed. Each time, all that had been acknowledged was there.

**The cause.** Once a recovery is [listed](bug-l5-orders-never-lapse.md), no copy from before it may restart the region. The chosen server's disk then looks just as it would if the recovery had served, and the
disk had been put back from a backup. So the servers stop, and ask.

**A fix that has not been tried.** The chosen server could save a note of the recovery's id before it lists it, and remove the note once its log has the new lineage. A server that starts with such a note knows that the recovery never
served, and could finish it or have it struck out. It must not do so with an empty log, since the real one may have been set aside as damaged. We held back because a mistake there would force a recovery unasked.

**The test** is `a_recovery_that_was_never_saved_needs_no_operator_once_every_disk_is_back`, in `cli/tests/operating/failing_disk.rs`. It is expected to fail.
