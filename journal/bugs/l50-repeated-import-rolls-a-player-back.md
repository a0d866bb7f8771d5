# L50. A repeated import rolls a player back

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A player's login had used up an imported update. A second run of the import moved her again, and overwrote her data.

**Cause.** The world seemed to lack the update.

**Fix.** The avatar's record remembers that an import has delivered it. Later ones set only rules and the values that those protect.

**Test.** `a_repeated_import_delivers_no_saved_update_again`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** None. An avatar with nothing saved is forgotten once it has been logged out for the retry limit. A later import then sets its line again, as it would create a deleted object again.

**A second case.** A tester imported a file into its own world, where no import had delivered the update. So an avatar that is logged in now gets only protected values, and is named (`an_import_replays_no_update_to_a_player_who_may_have_had_it_and_says_so`). One that has logged out again still gets the update at its next login: nothing tells it from one that never had it.
