# L33. Servers that were given up acknowledge changes

State: fixed. Found by a model tester of the operator's tools, on real processes; [the journal](../identity-check.md) had admitted it.

**How it showed.** Three servers and their directory lost power. The rest moved to a new directory, and recovery was forced. The three came back, met the rest, and acknowledged a change that the world never had.

**The cause.** A server that its own directory had confirmed took any other identity for a drill's.

**The fix.** A greeting has the number of the last forced recovery. A server halts if the process at a listed address has a later one, and has been confirmed by some directory (`Gate::compare_recoveries`).
Only a directory that lists that recovery ends the halt. That covers a directory that was restored from a backup, too. A running server has 5 s to read of a recovery in its own directory, and one that has just started has none.

Servers that have all moved to new addresses can't be told from a drill, and their old peers can't reach them. That is [the case that can't be helped](l15-the-wrong-history-stands.md#what-cant-be-helped).

**What was given up.** Halting for any later identity would also stop the world for a drill that has passed over no copy.

**The tests** are `a_recovery_under_another_directory_halts_a_server_whatever_its_own_says` in `server/src/peers/tests.rs`, and `a_server_that_a_recovery_passed_over_waits_for_a_directory_that_lists_the_recovery` in `directory/src/member/tests/drills.rs`.

**The cost.** A drill that knows of a forced recovery, and answers at a live server's own address, halts the live servers until it is stopped and they are restarted. A server that starts just as a recovery is forced may restart itself once.
