# After a second recovery, `salvage` can't read what the first one lost

**State:** fixed.

**Found by** a model tester of the operators' tools, on 0.3.0's real processes.

**How it showed.** A recovery took Ada from 900 gold back to 100, and `salvage` showed the 900. After a later, safe recovery it showed 100, and no flag helped.

**Cause.** It merged all old copies by version, and the first recovery had made the older state's version leap.

**Fix.** Copies that have acted on different recoveries go into different files, the oldest first. `--all` still writes the newest state, and warns that this hides the old copies.

**Test.** `a_later_recovery_hides_nothing_from_salvage_that_an_earlier_one_has_set_aside`.

**Cost.** Such a folder can't be salvaged to the standard output.
