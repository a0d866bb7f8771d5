# W120. A layer that has been granted is forbidden while a feed is late

**State:** fixed, for a change that names the layer.

**Found by** a model developer, looking for [W34](w34-refusals-that-are-not-true.md)'s mistake elsewhere, and shown in a test.

**How it showed.** A service granted a player a layer, and was acknowledged. The player then put its cup, in another region, on that layer, and was refused as `FORBIDDEN`.

**Cause.** The cup's region goes by the layers that the player's view names. A view waits for echoes only before it says that it doesn't see an object. It did see the avatar, with its old layers.

**Fix.** If the view lacks the layer that a change names, the session reads the avatar from its region, and the change goes on with those layers (`session/src/held_changes.rs`).
A change that names no layer, but needs one for its parent's sake or as a fallen part, still goes by the layers that the player has been shown.

**Test.** `a_layer_that_has_been_granted_is_not_forbidden_across_a_border_while_the_feed_is_late`, in `node/src/front/layer_tests.rs`.

**Cost.** A true refusal of a layer takes one more commit.
