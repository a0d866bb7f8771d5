# W66. A subscriber is shown a new life that was never over its area

**State:** fixed.

**Found by** a model tester of subscriptions, on real processes.

**How it showed.** With no fault. A parent outside the area was held for its child. It was deleted, and its id was created again 100 m outside, and emitted within the tick. The new object entered with no child, and left with its event.

**Cause.** An emitter outside the area is shown if something in the set hangs from it. That counted the earlier life's children, which then left.

**Fix.** It must be the life that the client holds (`may_show`, in `view/src/last_states.rs`).

The same file took a child's id for the child. A brief life's event was counted as dropped if a child of the last life had been created again, since that seemed to stay on its parent. `7057232 --hostile` showed that. Such a child now leaves with its parent.

**Tests.** `nor_for_the_sake_of_a_child_of_an_earlier_life`, in `crates/view/tests/view/events.rs`, and `and_gets_the_event_of_a_brief_life_though_a_child_of_the_last_has_been_created_again`, in `respawns.rs`.

**Cost.** None.
