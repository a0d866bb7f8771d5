# L49. An export drops a saved update

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** While a service was logged in as an avatar that had rules, exports and salvage lacked what was saved for its player.

**Cause.** The line that was made from the live avatar replaced the one that its region had listed.

**Fix.** The region's line wins.

**Test.** `what_awaits_a_player_is_exported_and_salvaged_while_a_service_is_its_avatar`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** None.
