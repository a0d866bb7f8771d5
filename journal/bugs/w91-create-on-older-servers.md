# W91. A new `create` ends the servers of an older release

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A server of 0.2.0 waited for a world. This release's `create` said that it had made one, and the server exited, since it couldn't read the ledger.

**Cause.** Commands told an old cluster by its ledger's format, and there was no ledger yet.

**Fix.** `create` looks at the format of the founders' reports.

**Test.** `no_world_is_created_on_servers_of_an_older_release`, in `crates/directory/src/upgrade/tests.rs`.

**Cost.** None.
