# S12. A player with no ids makes another's moves `FORGOTTEN`

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A player whose token had no ids sent changes to another's object, and read no answers. The owner's own moves were then answered `FORGOTTEN`.

**Cause.** Receipts are rationed by the first id of a token. All tokens with none had the name that also stands for everyone.

**Fix.** Such a player's receipts go under a hash of its account (`Author::name_of`).

**Test.** `a_player_with_no_ids_that_reads_no_answers_loses_only_its_own`, in `crates/region/tests/receipts.rs`.

**Cost.** One SHA-256 for each change of such a player.
