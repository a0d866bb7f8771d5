# L41. `--replace` deletes a lookalike

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A chest was deleted, and another was created far away with its id, size and data. `--replace` deleted that, with all that it held.

**Cause.** The command took an id for an object, though an id has several lives.

**Fix.** Cuts and exports name each object's life, which is the version of its creation. For an older file, a life counts if it began no later than the file's version. A record remembers that an import created it, and such a life counts as the file's. The region checks the life and the likeness as it deletes.

**Turned down.** The life alone. A restore creates the object again, so a second restore from the same file would never fetch it.

**Test.** `a_lookalike_elsewhere_keeps_what_it_holds` and `a_lookalike_that_is_made_meanwhile_stays_and_what_was_restored_once_is_fetched_again`, in `crates/cli/tests/operating/area_groups.rs`.

**Cost.** Export format 3, with about 12 bytes more a line. One byte in each stored record. The read before each deletion has gone, and with it the ten attempts that a griefer could outlast. Two unrelated worlds may still number a life alike.
