# L61. An import undoes a grant that is made while it runs

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A service granted a layer during an import, which then revoked it as the file said.

**Cause.** Revocations had no proviso. A grant of a layer that isn't revoked left no trace. Nor did a release from a jail that the import had yet to set.

**Fix.** An avatar's record keeps what was lifted from it, and when (`region/src/repeals.rs`). The import says when it began. That first fix left five gaps:

| gap | now |
| --- | --- |
| The world was read after the file. Whatever was granted, lifted, freed or deleted while a pipe was slow seemed to be missing. | The world is read before the file is opened (`backup/src/baseline.rs`). |
| The reading waits up to 30 s for a stopped region, and starts again after a failover. | The import dates its start by the server's first Greeting. |
| A record forgot its repeals after the retry limit. | It keeps the stamp of the newest that it has forgotten. An import from before that stops, as it does at a parcel or a ban. |
| It forgot the oldest of over 256. | The same. |
| A lifting was noted only if it left the avatar with no rule at all. | Each is noted. |

All these dates are stamps of the logical clock, which no step of a wall clock takes back. The command's own clock has no part.

**Turned down.** Keeping every repeal for good. No import would have to stop, but a game with a layer for each dungeon would keep over 3 kB for each player, and send it with each handoff.
Taking the time that the command has waited off the cut's stamp. That is wrong if the stamps leap meanwhile.

**Tests.** `crates/cli/tests/operating/slow_imports.rs`, `an_import_undoes_no_grant_and_no_release_that_is_made_while_it_runs` in `stored_rules.rs` beside it, and the two that begin `an_import_undoes_no` in `crates/region/tests/stored_things.rs`.

**Cost.** About ten bytes in an avatar's record for each layer that was lately granted or withdrawn. Such a record is never collected.
A mistake in the file is named only once the world has been read. A pipe that takes over ten minutes can stop an import into a live world, before any object is created.

**What a tester broke.** Lifting a movement rule during an import had the player's whole line passed over, with her reserved gold. The two kinds of rule are now lifted apart. The test is `a_release_from_jail_while_it_runs_costs_the_player_no_gold`.
