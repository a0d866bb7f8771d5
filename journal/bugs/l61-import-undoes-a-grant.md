# L61. An import undoes a grant that is made while it runs

**State:** fixed, for an import that gets from reading the world to its revocations within the retry limit. **A grant that is made while the file is still being read is still undone**, since the world is read after that.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A service granted a layer during an import, which then revoked it as the file said.

**Cause.** Revocations had no proviso. A grant of a layer that isn't revoked left no trace. Nor did a release from a jail that the import had yet to set.

**Fix.** An avatar's record keeps what was lifted from it, and when, for the retry limit (`region/src/repeals.rs`). The import says when it read the world.

**Test.** `an_import_undoes_no_grant_and_no_release_that_is_made_while_it_runs`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** About ten bytes in an avatar's record for each layer that was lately granted or withdrawn, up to 256 of them.

**What a tester broke.** Lifting a movement rule during an import had the player's whole line passed over, with her reserved gold. The two kinds of rule are now lifted apart. The test is `a_release_from_jail_while_it_runs_costs_the_player_no_gold`.
