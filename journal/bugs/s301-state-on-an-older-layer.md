# S301. A state is shown on an ancestor's older layer

**Found by** a model-run check of 0.3.0 (seeds), in `780701302 --hostile --economy --instances --journal`, and then on real processes.

**How it showed.** A service hid a table, wrote a secret on a card in a box on it, and tried to hang the box on a shelf in another region. A player whose feed of the table's region was late was sent the secret.

**Cause.** The shelf's region tells of the visiting box and all that it carries. The box kept its place in the mirror, since its own version was the same. So the card's new version was placed by the old table, and on its layer.

**Fix.** A child that is away keeps its place only while nothing under it changes either (`view/src/groups.rs`). All that is then shown of it was told together with its ancestors.
Comparing layers would have stopped this leak, but still shown the new card at a place where it may never have been.

**Test.** `a_new_state_under_a_child_that_is_away_is_not_shown_on_the_old_state_of_their_root`, in `view/tests/view/partings.rs`.

**Cost.** None in bytes. Such a child's news waits for its ancestors' feed, or for its next parent.
