# D31. A refusal waited while the mirror took on other ground

**State:** fixed for new ground. A refusal still waits while a region near the player is sent afresh, since the mirror's states may then be old.

**Found by** the simulator, in `263007097 --hostile --links internet`, once [D30](d30-no-time-to-spare.md)'s fix had changed its course.

**How it showed.** During a drain, a player tried to board something that it didn't see. The refusal took 270 ms, and the player's next moves waited behind it. Others saw them 40 ms late.

**Cause.** A view says "not in sight" only once its mirror is sure to have missed nothing. It was never sure while any nearby region had slices to send, even if those were all of ground that the server had just taken on for other viewers.

**Fix.** A feed keeps the old interest exact while such slices come. So the mirror now waits only for the revision of the interest that first covered the player's place (`Mirror::confirm_around`).

**Test.** `a_mirror_is_sure_of_its_old_ground_while_new_ground_comes_but_not_while_a_snapshot_does`, in `crates/feed/tests/cohort.rs`.

**A second wait.** A region was asked for an echo only once a step, so a refusal that closely followed another took up to two steps more. It is now asked again as soon as it has answered.
`nor_does_it_stand_still_if_it_tries_to_board_what_it_cannot_see_as_its_connection_moves`, in `stories/distance.rs`, failed without that.

**Cost.** More echoes while refusals follow each other closely: one for each round trip between a mirror and a region, at most.
