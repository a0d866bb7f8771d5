# L60. Restoring an area deletes a lookalike in a world that was imported

**State:** fixed, unless both the world and the area came from files of format 2, which have nothing that tells lives apart.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A chest's id was used again 700 m away, and the world was moved by an export and an import. `--replace` with an older file then deleted the new chest.

**Cause.** A life was the version of a creation, which means nothing after an import. So every imported object counted as the file's.

**Fix.** A life is the stamp of a creation, and an import keeps it (`Record::life`).

**Test.** `a_world_that_was_imported_still_tells_an_object_from_its_lookalike`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** Eight bytes for each created object, in snapshots and handoffs. A file that lacks `created` no longer fetches back what was created under this release. It names those ids.
