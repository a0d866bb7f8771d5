# H19. A power cut during a forced recovery leaves the region waiting for the operator

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

**How it showed.** `meridian recover` was under way. The chosen server had listed the recovery in the ledger, but had not yet saved it in its log, which takes a few milliseconds. The power failed. Every server
then returned with its disk, but the region stayed stopped until the operator ran `meridian recover --accept-loss` again. Emulated power cuts found it, in a run of five servers that are drained and recovered. Nothing was lost.

**The cause.** Once a recovery is [listed](l5-orders-never-lapse.md), no copy from before it may restart the region. Nothing told a recovery that had never served from one whose log had since been lost.

**The fix.** The history now [notes the first change](l15-the-wrong-history-stands.md) after a recovery. A server restarts a region from a copy that was passed over, with no order, if all of these hold (`Ledger::is_restart_harmless`):

- The copy would restart by itself if there had been no recovery. So all its partners have answered, and it is the best.
- The chosen server has answered too, on the same data folder, and has no copy from after the recovery.
- The history has no note of a change in the region since the recovery.

It lists that restart as a further recovery, so that it outranks the first. We didn't have the chosen server finish the order, since that could lose changes which the returning disks hold.

**The tests** are `a_recovery_that_was_never_saved_needs_no_operator_once_every_disk_is_back` in `cli/tests/operating/failing_disk.rs`, and the last three in `directory/src/member/tests/orders.rs`.

**The cost.** Such a restart needs the directory, and versions and terms of control leap as after a recovery that may have lost changes.
