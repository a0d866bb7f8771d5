# W22. A change was refused for an absent child before any region had stopped

State: fixed.

**How it showed.** In `simulate 261001742 --hostile --links internet`, a change was refused as `UNAVAILABLE`, though no region had been stopped for 5 s. It fitted a group's limits only without a child that was [on its way to another parent](h9-bus-frozen-by-stopped-region.md).

**Cause.** The region refused such a change as soon as the child had been away for 3 s. But a region can't know why a child is late.

**Fix.** The region now answers that the child is overdue, and the gateway has the change refused only if it knows of a stopped region (`old-formats/src/stranding.rs`).
An object that has come from another region to be attached has no gateway to ask. It goes back and tries again until the child has been away for 7 s, which is longer than a region takes to count as stopped.

**Tests.** That seed is in `proof/simulator/tests/seeds.rs`. `region/tests/excursions.rs` has `a_change_that_fits_only_without_the_crate_is_made_once_that_is_known_to_have_gone`, and the test after it.

**Cost.** Such a refusal comes up to 4 s later.
