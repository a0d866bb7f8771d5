# L24. A tested folder that has lost its ledger passes over the live world

State: fixed.

**How it showed.** Recovery was forced in a test of a backup, as in [L22](bug-l22-recovery-from-a-test-of-a-backup.md). The folder's `membership.json` was then damaged or deleted, and the folder joined the live world.
Both true copies of every region were set aside. All 100 objects that had been acknowledged since the backup were gone, and the status said that all was well.

**The cause.** Only that file lists the recovery, so the server took the live world's history, and contradicted nothing. But its log still had the recovery's lineage, and a replica gives way to any higher lineage.

**The fix.** A folder saves a recovery in its history before its log goes through it. So a server now refuses to start if its log has been through a recovery that its history lacks (`check_recoveries`, in `server/src/server.rs`).
It says why, and changes no copy. Folders of releases that listed no recoveries are let in as before, unless they have lost their ledger too.

**The test** is `nor_if_its_folder_has_lost_its_ledger`, in `cli/tests/operating/histories.rs`.

**The cost.** If a true recovery is known only to one folder, and that loses its ledger, its copies can come back only through `meridian salvage --all` and an import.

**What is left.** The history has only a recovery's number. So such a folder is let in if the live world has had a recovery of its own with that number or a higher one. A higher one passes the folder over, and only the very same number could do harm.
