# W59. A rationed viewer is shown an old child on its parent's next life

**State:** fixed.

**Found by** a model tester of other fixes, on real processes. Release 0.2.0 has it too.

**How it showed.** A cart was deleted and created again, and its crate put back on, while a server's links stalled for 0.6 s. A viewer with a low budget saw the crate's old offset on the new cart, for up to 2.4 s.

**Cause.** A mirror that is sent the region afresh never has the child off its parent. It compared parents by id, so it took the child's new state for a move, which is rationed. The respawn is not.

**Fix.** A new life is a new parent for every child that it lists (`set_details`, in `view/src/view.rs`). So each is restated in the frame in which that life enters.

**Test.** `a_child_that_is_put_on_the_new_life_comes_with_it_however_low_the_budget`, in `crates/view/tests/view/respawns.rs`.

**Cost.** One restatement for each such child, beyond the budget, as for any change of parent.
