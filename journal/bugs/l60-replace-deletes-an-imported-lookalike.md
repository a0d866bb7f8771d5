# L60. Restoring an area deletes a lookalike in a world that was imported

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A chest's id was used again 700 m away, and the world was moved by an export and an import. `--replace` with an older file then deleted the new chest.

**Cause.** A life was the version of a creation, which means nothing after an import. So every imported object counted as the file's.

**Fix.** A life is the stamp of a creation, and an import keeps it (`Record::life`).

A file of format 2 names no lives, so all its objects had the life 0, and matched each other. Now an import makes one up from the line's version and pose (`Item::imported_life`). An id's versions never repeat in a world, so a line with the same two is of the same object.
Any other line may be of another, since a move and a deletion with a new creation leave the same trace. `--replace` then keeps the world's object, and says why.
The pose counts too because files from two worlds, and files that a program wrote, do repeat versions.

**Test.** `a_world_that_was_imported_still_tells_an_object_from_its_lookalike`, in `crates/cli/tests/operating/stored_rules.rs`, and `files_that_name_no_lives_fetch_only_what_was_imported_from_the_same_line`, in `one_area.rs`.

**Cost.** Eight bytes for each created object, in snapshots and handoffs. A file that lacks `created` fetches back only what was imported from the same line. It names the other ids. The upgrade step is to export again.

## The guess that was deleted

Take a chest that a file of format 2 has at version 2, and two worlds that ran 0.2.0 and were then upgraded. In one, the chest was carried off. In the other, it was deleted and another was made elsewhere, and then 0.2.0 imported the world afresh, and that chest was changed twice.
Both now hold an object that was created at version 1 and is at version 3, with the same data. 0.2.0 kept nothing else.

The first fix fetched both, since 0.2.0's guide promises to fetch the first. That deleted somebody's chest on a guess. Now neither is fetched, and both are named.
An export that is taken after the upgrade names the old lives, and so fetches such objects again. An object from before format 8 has the life 0, which in a file means that none is known.
A live export therefore calls it `FIRST_LIFE`. A salvage doesn't, since its folder may be from a time when the id could still be used again without a trace.

The test is `a_lookalike_that_an_earlier_release_imported_is_left_alone_however_often_it_has_changed`, in `backup/src/item.rs`.
