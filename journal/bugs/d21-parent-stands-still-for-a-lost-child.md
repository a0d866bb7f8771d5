# D21: a parent that is out of sight stands still for a lost child

Open. It breaks `stale`, for as long as the region is stopped, which 0.1.0 did not. If the parent is then deleted beyond the mirror's reach, only the next read shows that, and it left 52 ms late.

A child sets out for another parent, and a region that stops has all its news. Its old parent then goes out of a viewer's sight. The child has no cause to leave, and can't stay without that parent.
So the parent stays too, as it was last seen.

For a while both left together. That was `flicker`, which must never be broken: a crate on a distant avatar left and entered again at the same version, in sight throughout.
The promise allows such a leave only with a parent that is deleted or hidden, so the views and both checkers now ask for that.

A fix must send the parent's states though it is out of sight. [Views once did](../parents-and-children.md#where-the-plan-changed), at the cost of several mechanisms.
It would also break `wrong_state`, since those states are not visible, and would tell a client that replays a `Watch` where the parent has gone. So it stays.
The test is `nor_does_one_keep_a_van_where_it_was_before_it_drove_out_of_sight`. Two stories in `former_children.rs` and one in `stopped_regions.rs`, which used to pass, are expected to fail by these two deadlines and nothing else.
