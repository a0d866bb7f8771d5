# L24. A tested folder that has lost its ledger passes over the live world

State: fixed.

**How it showed.** Recovery was forced in a test of a backup, as in [L22](l22-recovery-from-a-test-of-a-backup.md). The folder's `membership.json` was then damaged or deleted, and the folder joined the live world.
Both true copies of every region were set aside. All 100 objects that had been acknowledged since the backup were gone, and the status said that all was well.

**The cause.** Only that file lists the recovery, so the server took the live world's history, and contradicted nothing. But its log still had the recovery's lineage, and a replica gives way to any higher lineage.

**The fix.** A server refuses to start if it has lost that file, and its log has been through any forced recovery (`check_log_without_ledger`, in `cli/src/serve.rs`). It says why, and changes nothing.

It also refuses if its log has been through a recovery with a higher number than its history has (`check_recoveries`, in `server/src/server.rs`). A folder saves a recovery in its history first, so that takes an older `membership.json`, or a release that listed no recoveries.
Such a release's recovery is taken on trust only until every region has run since the upgrade and told of its lineage, or this region has taken a change. So a backup that was tested with d486b28 can't pass over a world that has run since its upgrade.

Last, two copies whose recoveries have the same number but different lots have [forked](l19-restored-site-meets-later-server.md), since no ledger gives a number twice (`replication/src/replica/fork.rs`). Neither overrules the other, and all servers halt until the operator chooses.

Our first fix had only the second rule. But the first recovery of the live world and that of a test usually get the same number, since both go on from one ledger. The logs' random lots then chose, and 7 of 9 regions' live copies were set aside.

**The tests** are `nor_if_its_folder_has_lost_its_ledger` and the next one in `cli/tests/operating/histories.rs`, and `a_recovery_that_such_a_release_forced_in_a_test_does_not_pass_over_the_upgraded_world` in `upgrade.rs`. `of_two_recoveries_with_one_number_neither_overrules_the_other` is in `replication/src/tests/forks.rs`.

**The cost.** In a world that has ever been recovered by force, a server whose `membership.json` is damaged waits for an operator to give it an empty folder. If it had the only copies, they can come back only through `meridian salvage --all` and an import.
The history has one more flag, which costs an older world one edit of its ledger.

**What can't be helped.** A release that listed no recoveries left nothing that tells a test from a true recovery. So a folder that it tested is let in at the upgrade's very first start, just as that release would have let it in.
The disks are then the same as after a true recovery whose missing servers have come back, as in [L22](l22-recovery-from-a-test-of-a-backup.md#what-cant-be-helped). The copies that are set aside are kept.
