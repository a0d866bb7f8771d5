# S7. The order of two refusals showed that a hidden id was in use

State: fixed.

**How it showed.** A session with no view claimed a hidden id and an unused one together. Both were refused as `UNAVAILABLE`, and the hidden one always later, since its object was a hop farther away.

**Cause.** Only `NOT_IN_CONTROL` was held back to a fixed time.

**Fix.** So are `UNAVAILABLE` and `FORGOTTEN`, which are the only other refusals that a player without control can get from a region (`session/src/padding.rs`).

A second reading then timed the close of a session that had no avatar, which came as soon as the region had answered. That close now waits for the refusal.

**Tests.** `and_so_is_a_claim_from_a_session_that_has_no_view` and the next, in `node/src/front/hostile_tests.rs`.

**Cost.** Those refusals come up to 350 ms later.
