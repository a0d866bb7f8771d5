# L340. After a recovery, an import refuses the gold of a player who had none

**State:** fixed. It was never in a release.

**Found by** a model tester of the operator's tools.

**How it showed.** After any forced recovery, an import skipped the purse of each avatar that was logged in with no private properties, said falsely that it had been set, and failed.

**Cause.** W303's fix gives such an avatar an empty set of private properties, so that its revision can leap. That left its bits of unset numbers at 0, which means that all have been set.

**Fix.** `Saved::edit_private` keeps the bits. It costs nothing.

**Test.** `a_recovery_leaves_a_player_who_has_never_had_gold_open_to_an_import`, in `region/tests/deals.rs`.
