# W48. An import merges reserved fields with a player's

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A player who logged in before the import kept the gold and the garments that she had claimed, which were then reserved. If both outfits were large, the import stopped.

**Cause.** The import's update named only the properties and slots that the file had.

**Fix.** It clears the other reserved ones.

**Test.** `a_player_who_is_back_before_the_import_keeps_nothing_in_a_reserved_field`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** Up to 104 empty values in such an update.

**With no room.** A tester filled an avatar's unreserved properties, and the whole import stopped. It now loads all else, and fails with that avatar's id (`an_avatar_that_has_no_room_is_named_and_all_else_is_loaded`). A player could thus keep her rules out. So one who is logged in now loses her highest own values, as at a login, and is named (`a_player_cannot_keep_her_rules_out_by_filling_her_own_properties`). What services have saved is never dropped.

**With other faults.** That error hid the ids that others had taken meanwhile, and an avatar's line whose id an object had taken was dropped in silence. One error now names them all (`an_import_names_each_id_that_it_could_not_load_whatever_the_reason`).
