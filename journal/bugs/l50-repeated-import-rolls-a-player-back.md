# L50. A repeated import rolls a player back

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A player's login had used up an imported update. A second run of the import moved her again, and overwrote her data.

**Cause.** The world seemed to lack the update.

**Fix.** The avatar's record remembers that an import has delivered it. Later ones set only rules and the values that those protect.

**Test.** `a_repeated_import_delivers_no_saved_update_again`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** None. An avatar with nothing saved is forgotten once it has been logged out for the retry limit. A later import then sets its line again, as it would create a deleted object again.
