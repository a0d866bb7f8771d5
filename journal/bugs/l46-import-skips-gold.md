# L46. An import skips an avatar's rules after a saved update

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A service saved an unreserved value for an avatar before the import. The import succeeded, and the player had the gold that she claimed.

**Cause.** Any saved value counted as the avatar's having rules.

**Fix.** The region judges that, [as for L42](l42-import-undoes-acknowledged-rules.md), and lays the saved values over the file's.

**Test.** `an_avatar_that_is_paid_while_an_import_runs_keeps_that_and_gets_its_rules`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** None.
