# H31. A burst of scans stops a region

**State:** fixed.

**Found by** a model tester of load, on real processes.

**How it showed.** A service sent 250 scans of a region of 70,000 objects, once. Another service's change to that region had no answer in 45 s.

**Cause.** All the scans went in one batch, and the owner copied the region for each in one turn. It was deposed for its silence, and the gateway sent the same batch to its successor.

**Fix.** Every kind of request has a cost, in `region/src/cost.rs`: what it carries, what its answer may carry, and its work. Batches, gateways' windows and entries all go by that.

- A scan fills a batch and an entry, and counts towards its host's turn. A gateway asks one owner for at most eight pages at a time, and regions take turns for that room.
- A connection scans 16 regions at a time. All its requests that wait for one region share the next scan, which begins after the last of them came.
- An owner bounds the scans that it keeps by their size too.

**Test.** `a_burst_of_scans_is_answered_in_full_and_its_region_is_not_copied_for_each` in `node`, where 81 MB crossed between the servers before, and `an_owner_is_asked_for_a_few_scans_at_a_time_and_each_region_has_its_turn` in `gateway`.

**Cost.** Scanning 1,024 regions on one connection takes 64 round trips, where it could take four. Exports read cuts, whose first pages are not held back so.
