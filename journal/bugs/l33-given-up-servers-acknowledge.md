# L33. Servers that were given up acknowledge changes

State: the loss is fixed, but the fix still halts one kind of drill: one with a copy of the directory, of which some servers are missing or start late, if the live world has forced a recovery since the copy. Found by a model tester of the operator's tools, on real processes; [the journal](../identity-check.md) had admitted it.

**How it showed.** Three servers and their directory lost power. The rest moved to a new directory, and recovery was forced. The three came back, met the rest, and acknowledged a change that the world never had.

**The cause.** A server that its own directory had confirmed took any other identity for a drill's.

**The fix.** A greeting has the number of the last forced recovery. A server halts if the process at a listed address has a later one, and has been confirmed by some directory (`Gate::compare_recoveries`).
Only a directory that lists that recovery ends the halt. That covers a directory that was restored from a backup, too.

**What a tester broke.** A running server had 5 s to read of the recovery in its own directory, and went on acknowledging meanwhile. Reading the code then showed four more ways.

| way | rule now |
| --- | --- |
| The 5 s, also with an empty directory | The host stands still until the directory speaks or the server halts. It sends no packet and no answer (`HostThread::run`). |
| Only the fronts' link had met the peer, or only the peer had dialled. | Every lane tells the host's, and a caller with a later recovery is dialled back at once. |
| The peer had started without its directory, and so halted in the given-up servers' stead. | Its word counts too, unless this very process knew that server before the recovery. Such a process was not off, as a given-up one must be. That keeps [H28](h28-tested-folder-stops-live-servers.md) closed. The peer stays at its address for a second, to be found. Since [H200](h200-stray-folder-halts-true-servers.md), such a word ends once this server's directory has judged the peer. |
| A halted server was restarted out of the others' reach. | The file `passed-over` in its folder keeps the halt. It is written as soon as the server stands still. |

A second tester broke two details of that. The file was written only at the halt, so a restart in those 5 s forgot the recovery.
And the halt ended if the server's own directory turned that peer away, which we took for proof of a drill. An old directory does the same to the true servers, so that rule is gone.

That tester then showed that the guide's own drill halted for good, if the live world had forced a recovery since the copy. Until the restore the copies dial the live addresses, and afterwards still those of the servers that they lack.
Now a restore in which every reporting server is at a new address forgets the addresses of the missing (`Ledger::restored`). A halt ends if the directory lists the server where it stands, under a later identity, and no server where its folder does (`Ledger::stands_apart_from`).
The coordinator ignores halted servers, so only an operator's restore can do that. Given-up servers that an operator moves and restores like this do run again: those are exactly the steps of a drill.

We didn't exempt every server that has moved or is unconfirmed, since given-up ones may come back at new addresses, and before their directory.
A drill with a copy of the directory has no restore, and looks just like those, so it still halts if it dials a live server. No data is lost, and the same drill runs with an empty directory.
No rule can part the two. Take a site that lost power with its directory, and was given up. Its disks are a copy from before the recovery, just as a drill's are. Started at new addresses, both send and receive the same bytes, and differ only in whether real clients come.

To halt at once instead of standing still would restart most servers in every forced recovery.

Servers that have all moved to new addresses can't be told from a drill, and their old peers can't reach them. That is [the case that can't be helped](l15-the-wrong-history-stands.md#what-cant-be-helped).

**What was given up.** Halting for any later identity would also stop the world for a drill that has passed over no copy.

**The tests** are `a_recovery_under_another_directory_halts_a_server_whatever_its_own_says` in `server/src/peers/tests.rs`, and `a_server_that_a_recovery_passed_over_waits_for_a_directory_that_lists_the_recovery` in `directory/src/member/tests/drills.rs`.

The later rules have `server/tests/server/given_up.rs`, `a_later_recovery_is_noticed_whichever_end_dials_and_on_any_lane` and `a_later_recovery_gets_no_link_and_halts_a_server_that_may_have_been_off_for_it`.

The drill has `a_restore_at_other_addresses_frees_a_drill_from_the_live_worlds_recoveries` and `a_restore_that_leaves_any_server_at_its_address_frees_none`. What is left has `a_drill_with_a_copy_of_the_directory_runs_though_it_has_met_a_later_recovery`, which is expected to fail.

**The cost.** A server that was missing from a restore at new addresses returns as one that has moved: it waits 3 s, and exits once if it had been running all along.
In a forced recovery, each server stands still from a peer's word of it until it has read and saved the new ledger.
A drill that knows of a forced recovery, and answers at a live server's own address, halts the live servers until an operator deletes those files. So does a tested folder that can't reach the live directory, if the live servers have not met its original since they started.
