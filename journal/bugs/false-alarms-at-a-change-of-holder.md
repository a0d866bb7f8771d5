# Two false alarms at a change of holder

**Found by** a sweep of fresh seeds. In both cases the region did what the guides say, and the checker was wrong.

**An edit after a lost layer** (950035048 and 950038025, with `--rules --economy --instances --journal`; `wrong_state`). A player changed the data or a property of a thing in a hand, after losing the private layer on which that had been picked up.
[Its present place then becomes the one to go back to](../../docs/building/rules.md#parcels), and it was later put back there. The checker knew that for a thing's parts, but took only a move for a new origin of the thing itself.
It now also takes a player's other change, if the thing was earlier on a private layer which it has left, and which that player may not see. The place must still have been clear.
The test is `a_player_that_edits_its_pack_gives_that_a_new_place_to_go_back_to_only_if_it_has_lost_its_layer`.

**A release under a lock** (950033199, with `--hostile --economy --instances --journal`; `exceeded`). A holder released a thing whose place was locked, and it [stayed in the hand](../../docs/building/economy.md).
The checker has that rule, but noted whose change a version was only for parents, or in a world with parcels. So it took the release for a service's. It now also notes that for anything whose place is locked.
The test is `what_its_holder_releases_stays_in_the_hand_only_if_its_place_is_locked`.

Neither fix costs a server anything.
