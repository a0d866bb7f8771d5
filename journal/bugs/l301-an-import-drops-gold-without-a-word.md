# L301. An import drops a player's gold, and exits with 0

**State:** fixed.

**Found by** the report `studio` of a model-run check of 0.3.0, on real processes.

**How it showed.** The game wrote "last seen" for Ada in a new world. The import then loaded none of her private properties, and said nothing.

**Cause.** A region knew only whether an avatar had ever had any private property. The import swallowed that refusal, and those of pins, revocations and rules.

**Fix.** A region notes which numbers have been set or cleared, and an import sends a refused avatar's values one by one. It names each value, rule, pin, revocation, parcel, ban and outcome that it skips, and each object that it detaches. Any skip makes it fail, so an import that succeeds has loaded each deal whole.

The same search found more that was dropped in silence:

- `salvage` left out every deal's outcome and pledge. It now finishes the deals that were under way, and names those that it can't, the regions that it lacks, and the hidden parts that it detaches.
- An export would have left out a child whose page lacked its parent. It now fails.

**Test.** `a_note_that_the_game_has_made_in_the_new_world_costs_nobody_any_gold`, `what_is_lifted_while_the_file_is_being_read_stays_lifted`, `a_deal_that_was_under_way_is_finished_once_or_else_named` and `nor_does_a_page_with_a_child_whose_parent_it_lacks`.

**Cost.** Two bytes in a stored record that has private properties with low numbers. A record from format 13 counts every number as set. An import that sets parcels or bans reads the world once more, before it creates any object.
