# H65. Large snapshots and hand-overs under load set off elections

**State:** fixed.

**Found by** the model that fixed H32, on real processes, with [a full window of each request](../full-windows.md).

**How it showed.** 4,096 parcels of 33 kB set off 21 elections, and another writer waited for 4.8 s. During a burst of deletions in large groups, servers lost touch with each other as regions were handed over.

**Cause.** We found two turns of a host that had no bound. A snapshot encoded all parcels at once, and 8,192 records at a time whatever their size. And a copy that came to lead applied in one turn all that it was behind, which could be seconds of work.

**Fix.** A part of a snapshot ends at 4 MiB, parcels are encoded in parts too, and their bytes count as effort. A new leader catches up over as many turns as that takes. Neither burst now sets off an election.

**Test.** `a_snapshot_of_large_parcels_is_taken_in_parts_and_has_them_as_they_were` in `region`, and `a_copy_that_is_far_behind_when_it_is_handed_the_lead_catches_up_in_short_turns` in `host`.

**Cost.** A server encodes snapshots at up to 200 MB a second, so their logs are cut a little later.
