# D21. A parent that is out of sight stands still for a lost child

**State:** fixed. [A lost child now leaves](w31-child-carried-by-former-parent.md#the-child-leaves), so no parent is kept for it, and the case at the end has gone too: `a_van_that_is_out_of_sight_leaves_a_viewer_that_has_reconnected`. What follows is the first fix, which has been deleted.

**Found by** three of the simulator's stories, which 0.1.0 had passed.

**How it showed.** A child sets out for another parent, and a region that stops has all its news. Its old parent then goes out of a viewer's sight. The child has no cause to leave, and can't stay without that parent.
So the parent stayed as it was last seen, which broke `stale` for as long as the region was stopped. If it was then deleted beyond the mirror's reach, it left 52 ms late.

**Cause.** A view sent states only of what its eye sees. The code that kept other parents up to date [had been removed](../parents-and-children.md#where-the-plan-changed).

**Fix.** Once the child is lost, each new state of its ancestors is sent in a frame of its own, from the mirror or from reads by id (`view/src/admission/kept_parents.rs`). `wrong_state` allows a state that is out of sight if something in the set hangs from it.
A read now says when its object was created, so a new life is never sent as a move, and counts as the old one's deletion. No hidden state is sent.

**What failed.** For a while parent and child left together. That was `flicker`: a crate on a distant avatar left and entered again at the same version, in sight throughout.

**Tests.** `nor_does_one_keep_a_van_where_it_was_before_it_drove_out_of_sight` and the four after it, in `crates/view/tests/view/lost_children.rs`. Two stories in `former_children.rs`, and one in `stopped_regions.rs`.

**Cost.** While the region is stopped, a viewer that holds the child learns where that parent goes, and sees [the child go with it](w31-child-carried-by-former-parent.md). If the parent is beyond the mirror's reach, that viewer has two turns a tick, and each asks for a read.
Its view starts again when the parent leaves, comes into sight or is attached.

**What is left.** The parent still stands still for a viewer that has brought the lost child in a `Watch`, after losing its view. A client can replay a `Watch`, and must not find out by that where an object has gone.
`and_none_at_all_for_a_watch_that_may_have_been_sent_again` holds that.
