# L26. A test of a backup gives up the live world's own recovery

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

**How it showed.** The live world had been recovered by force since its last backup. That backup was then tested with an empty directory, and took a change. Its folder joined the live world in a power cut, before the directory was up.
The tested server wrote into its history that the operator had given the live world up. On real processes a live server reached the directory first, and all halted in a dispute.
In virtual time, when the tested side's ledger came first, the live servers alone halted, and were told to move their folders aside.

**The cause.** `recover --accept-loss` had warned in the test that the other servers "may have gone on from a forced recovery". [Such an order counts as the operator's choice](l15-the-wrong-history-stands.md#the-fix), while its directory has lost nothing.
But the server judged that by its own copy of the ledger. And the order counted even against servers that could show that they had run on through it.

**The fix.** A process gives no history up until the directory has confirmed its ledger, and keeps no link with that side meanwhile (`Member::hear`).
And an order counts for nothing against a side that has [disproved](l22-recovery-from-a-test-of-a-backup.md) its recovery (`History::has_given_up`). The operator then chooses.

**The tests** are `nor_does_a_folder_that_only_remembers_such_an_order_give_anyone_up` and `a_test_does_not_give_up_a_recovery_of_the_world_that_ran_on_even_in_its_own_directory`, in `directory/src/member/tests`.

**The cost.** A server that the operator gave up, and that in fact ran on through the recovery, now stops the world on its return, as any other does.
