# L50. A repeated import rolls a player back

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A player's login had used up an imported update. A second run of the import moved her again, and overwrote her data.

**Cause.** The world seemed to lack the update.

**Fix.** Each saved value has a date, and an avatar's record keeps the newest date that a login has had (`region/src/saved.rs`). Exports have both. The region gives an import's unprotected values only to a player who hasn't had them.

**What failed.** The first fix only marked avatars that an import had delivered to. A tester then imported a file into its own world, where none had. Passing over players who are logged in left out those who had logged out again, and the mark went with the record after ten minutes.
Versions can't be the dates, since an import starts them afresh.
The second fix had one date for all of an avatar's values. A tester imported one file, logged in, and imported a later one with one more value, which made the earlier ones seem new.
Now each keeps its own (`Lasting::other_dates`), and saving the same value again dates it anew.

**Tests.** `a_repeated_import_delivers_no_saved_update_again`, and `nor_does_it_replay_one_after_her_logout_even_in_a_world_that_was_restored_since`, in `crates/cli/tests/operating/stored_rules.rs`.
So are `a_later_file_brings_no_value_that_an_earlier_one_has_delivered`, and the one after it, which goes through a third world.

**Cost.** About ten bytes for each waiting value that is older than the newest. The record of a player who has had a saved update is never collected, and has a line in each export. A player who has had a later update in a new world isn't given an older one from the file, and is named.
