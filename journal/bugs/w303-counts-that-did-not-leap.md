# W303. After a recovery a player is stuck, or keeps gold that is gone

State: fixed. It was found by `record`, `known` and `operator`, a model-run check of 0.3.0.

**How it showed.** After even a safe recovery, every step of a player was refused as `MOVED`. After a lossy one she kept her lost gold, and could miss its next change. A region that was started empty had its journal off, and told no gap. `recover` didn't list an avatar that had only a pin.

**The cause.** Only the version, the receipts and the term leapt. An SDK compares a service's move with its login's version and with the last move that it acknowledged, and a view compares revisions. The journal's size was in its own region alone. What counted as a live record was a list that lacked pins.

**The fix.** `region/src/leap.rs` takes the record apart with every field named, and raises the move and the revision too. A restored avatar with no private properties gets an empty set at a leapt revision, so its player is told that as any other change. The three keepers of bans also keep each journal's size, and return it in the census. A reader is told `UNAVAILABLE` until then. No SDK changed.

**What failed.** With only that, 10 of 300 fresh seeds had false refusals. A client had acknowledged its move under the old number, and its next steps were behind that in the queue. So the record remembers which move has leapt, and takes either number for that one move. Comparing low bits alone would have let the acknowledgement of a lost move pass for a later one's.

**The tests.** The last four in `region/tests/saved_avatars.rs`, and `a_region_that_is_started_empty_gets_the_size_of_its_journal_back_and_tells_a_gap`. Seeds 8900013, 8900020 and 8900084.

**The cost.** A game may be told twice of a move that was unacknowledged in the restored copy. Each avatar that was logged in at a recovery keeps its record after its logout, as any does that has had a private property. A new size of a journal takes up to three handoffs. If all three keepers lose it as well, it is gone.
