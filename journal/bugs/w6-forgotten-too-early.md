# W6. `FORGOTTEN` answered changes that were well inside the retry limit

State: fixed.

There were four causes.

**A stranger's refused claims.** An object kept 2,048 receipts for all players together. A stranger's refused claims could fill those, on the object itself or on a hat that it wore, and the owner's new changes were then fenced off.
Each receipt now names its player, and only the player that has too many loses any (`region/src/receipts.rs`). So that many accounts can't make an object heavy, the player with the most also loses them when all together have over 32,768.
The tests are `other_players_refused_claims_cost_a_player_no_answer_about_its_avatar_or_its_hat`, in `region/tests/rights.rs`, and one beside the receipts.

**A restart.** Stamps stay ahead of the wall clocks if one of those was once too fast. A server that had just started signed timestamps by its wall clock, which was below every region's horizon.
It now starts from the highest stamp in its logs. The test is in `proof/simulator/src/simulation/stories/retry_limit.rs`. A server that has no recent log, and has heard from no other, still goes by its own clock, as the protocol says of one that is cut off.

**A record that left a stopped region.** Changes had waited for that region, which rightly didn't count the time. But the first of them took the object to a region that had run on, whose horizon had passed them all.
That happened to attachments, and to whatever followed a move over a border. A shipment now carries its source's horizon. If that lags, the records are spared from any horizon for one more retry limit, as are those that a census restores.
The test is `changes_that_waited_for_a_stopped_region_are_not_forgotten_by_the_next_one`, in `region/tests/stories.rs`.

**A child that waited for its parent's creation.** The gateway held it for as long as the parent's region was stopped, while the child's own region ran. After 15 s it is now sent on to be refused as `UNAVAILABLE`. The stricter checker found this one. Its test is beside that of the restart.

The checker had excused any `FORGOTTEN` that came after the retry limit during a fault. It now does so only if splits have taken up the whole limit, since a writer on the small side really can't reach a running region.

**Failed attempt.** At first a change that named a wrong term was told `FORGOTTEN` by a spared record that was hidden or deleted, so as to look like an unused id. Hostile seeds 21000038 and 21000189, with `--links internet`, showed that as a wrong answer.
So a timestamp from beyond the limit can tell a player that an id has lately left a stopped region. The guide to layers had a like exception already.

**Cost.** 8 bytes in each receipt, and 16 in each record. After a long stop, some receipts are kept for twice as long.
