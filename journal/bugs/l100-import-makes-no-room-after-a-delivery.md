# L100. An import makes no room for the rules of a player who has had a saved update

**State:** fixed.

**Found by** a model developer, by reading the import's code, and then on real processes.

**How it showed.** A player was logged in, with properties of her own that left no room for the file's reserved values. The import should have cleared hers. It failed instead, and she stayed without her rules and those values.

**Cause.** The empty values that make room had the date of the file's saved update. She had had a later one, so the region left them out as delivered.

**Fix.** They have a date of their own, which no player has had and which awaits none (`Lasting::AT_ONCE`).

**Test.** `a_player_who_has_had_a_saved_update_must_make_room_for_her_rules_too`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** None.
