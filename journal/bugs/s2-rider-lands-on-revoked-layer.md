# S2. A rider landed on a layer that the same change revoked

State: fixed.

**How it showed.** One change revoked a rider's own layer and took it off a public vehicle. The avatar went back to that layer. Only a test has shown this.

**Cause.** Whether a rider may go back to its own layer was judged by the layers that it had before the change.

**Fix.** It is judged by those that the change leaves it (`State::hang`, in `region/src/plan.rs`).

**Test.** `a_rider_is_not_put_on_a_layer_that_the_same_change_revokes`, in `region/tests/rights.rs`.
