# D4. A reconnection kept a deleted object for 360 ms, and two for 480

State: partly fixed.

**Cause.** Each new view waited 160 ms before it dropped anything that a Watch had brought, so that [the moment of a drop](hidden-objects.md#the-time-of-a-drop) wouldn't tell a hidden object from a deleted one.

**Fix.** The mirror notes when each object stopped being public, whether it was hidden, deleted or taken out of reach. If that was after the client's floor, and in the last 2.5 s, the object is dropped in the first frame.
Nothing that becomes of the object afterwards alters that note, so the moment still tells nothing.

**Tests.** `what_has_gone_just_before_a_reconnection_is_dropped_in_the_first_frame` in `node/src/front/hostile_tests.rs`. The test before it compares hidden and deleted objects at four ages of the Watch.

**What is left.** The wait remains for an object that was on a private layer, that went just below the client's floor, or that the new view's mirror never had. For a private object, the note would have to be kept for each layer, or it would tell a player who has lost the layer of a later deletion.
`so_is_what_was_on_a_private_layer` in `view/tests/view/late_children.rs` shows it, and is expected to fail.
