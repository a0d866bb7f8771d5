# W48. An import merges reserved fields with a player's

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A player who logged in before the import kept the gold and the garments that she had claimed, which were then reserved. If both outfits were large, the import stopped.

**Cause.** The import's update named only the properties and slots that the file had.

**Fix.** It clears the other reserved ones.

**Test.** `a_player_who_is_back_before_the_import_keeps_nothing_in_a_reserved_field`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** Up to 104 empty values in such an update.
