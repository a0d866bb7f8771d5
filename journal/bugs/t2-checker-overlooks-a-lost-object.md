# T2. The checker passed the loss of an object that it could not trace

State: fixed.

**How it showed.** With one acknowledged object taken out of the stored world of `simulate 9090613 --hostile`, the checker still reported nothing. About 2% of hostile seeds have such an object.

**Cause.** The checker lines up each object's changes by version, and gives up when too many unanswered ones could be in any order. It then judged nothing more of that object, not even whether it was stored.

**Fix.** `proof/checker/src/truth/survival.rs` judges the end of such an object without any chain of versions. If the history has every commit, as the simulator's do, the stored object must be exactly the last one.
Otherwise it must be stored at its last acknowledged version or a later one, unless something may have deleted it since: an unanswered deletion, an avatar's expiry, or a parent's deletion. A history from real clients can't tell those from a loss.

**Tests.** `an_acknowledged_object_that_is_not_stored_is_lost_even_if_it_cannot_be_traced` and `an_untraced_object_must_be_stored_as_it_was_last_committed`, in `proof/checker/tests/promises/safety.rs`.
