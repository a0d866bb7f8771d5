# L42. An import undoes what is acknowledged while it runs

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A payment to a logged-out avatar, a ban and a parcel were acknowledged during an import. Afterwards the world had the file's.

**Cause.** The import decided from one cut what the world lacked, and wrote later with no condition.

**Fix.** Its changes carry a *proviso*, which the region judges as it commits (`region/src/proviso.rs`). An avatar gets the file's line only if it has no rules, and keeps the values that are saved for it. A ruling names the cut's stamp, and its arbiter keeps whatever was ruled after that, repeals too.

**Turned down.** An expected version, since a logged-in avatar takes ten a second. Heeding any repeal that is still remembered, since a parcel that was freed by mistake couldn't be restored for ten minutes.

**Test.** `an_import_leaves_the_rules_that_were_set_while_it_ran`, `a_repeated_import_brings_back_no_ruling_that_is_lifted_while_it_runs` and `an_avatar_that_is_paid_while_an_import_runs_keeps_that_and_gets_its_rules`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** One byte in each logged change that is no plain move. An import refuses servers of an earlier release, which would ignore provisos. Two changes still end as if they had come just before the import: a grant of a layer that the file revokes, and an update of a logged-in avatar that has no rules, in a field that the file sets.

**The first fix went too far.** It left an avatar's rules to the region alone, which sees only the present. A tester lifted them during an import, and the file's came back. The import now also passes over an avatar that has rules in its cut (`an_import_brings_back_no_avatars_rule_that_is_lifted_while_it_runs`).
