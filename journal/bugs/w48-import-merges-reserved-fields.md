# W48. An import merges reserved fields with a player's

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A player who logged in before the import kept the gold and the garments that she had claimed, which were then reserved. If both outfits were large, the import stopped.

**Cause.** The import's update named only the properties and slots that the file had.

**Fix.** It clears the other reserved ones.

**Test.** `a_player_who_is_back_before_the_import_keeps_nothing_in_a_reserved_field`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** Up to 104 empty values in such an update.

**With no room.** A tester filled an avatar's unreserved properties, and the whole import stopped. It now loads all else, and fails with that avatar's id (`an_avatar_that_has_no_room_is_named_and_all_else_is_loaded`). It makes no room itself, since both values were acknowledged.
