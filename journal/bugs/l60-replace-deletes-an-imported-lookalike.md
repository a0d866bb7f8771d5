# L60. Restoring an area deletes a lookalike in a world that was imported

**State:** fixed for every import that this release makes. One case of a world that 0.2.0 itself has imported [can't be helped](#what-cant-be-helped).

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A chest's id was used again 700 m away, and the world was moved by an export and an import. `--replace` with an older file then deleted the new chest.

**Cause.** A life was the version of a creation, which means nothing after an import. So every imported object counted as the file's.

**Fix.** A life is the stamp of a creation, and an import keeps it (`Record::life`).

A file of format 2 names no lives, so all its objects had the life 0, and matched each other. Now an import makes one up from the line's version and pose (`Item::imported_life`). An id's versions never repeat in a world, so a line with the same two is of the same object.
Any other line may be of another, since a move and a deletion with a new creation leave the same trace. `--replace` then keeps the world's object, and says why.
The pose counts too because files from two worlds, and files that a program wrote, do repeat versions.

**Test.** `a_world_that_was_imported_still_tells_an_object_from_its_lookalike`, in `crates/cli/tests/operating/stored_rules.rs`, and `files_that_name_no_lives_fetch_only_what_was_imported_from_the_same_line`, in `one_area.rs`.

**Cost.** Eight bytes for each created object, in snapshots and handoffs. A file that lacks `created` no longer fetches back what was created under this release. Nor does it fetch what changed between it and another such file that the world came from. It names those ids.

## What can't be helped

Take a chest that a file of format 2 has at version 2, and two worlds that ran 0.2.0 and were then upgraded. In one, the chest was carried off. In the other, it was deleted and another was made elsewhere, and then 0.2.0 imported the world afresh, and that chest was changed twice.
Both now hold an object that was created at version 1 and is at version 3, with the same data. 0.2.0 kept nothing else. Its guide promises to fetch the first, so the second is fetched too.
To leave both alone would stop every old backup from fetching anything after an upgrade.

One that has had no version beyond the file's can't have been carried off, and is left alone. The rest has `a_lookalike_that_an_earlier_release_imported_is_left_alone_however_often_it_has_changed` in `backup/src/item.rs`, which is expected to fail.
