# W29. A deleted parent came back to a subscriber, for events that had been sent

State: fixed.

**How it showed.** In `simulate 61231865 --hostile`, one of 2,000 fresh seeds, eight seconds of changes were committed at once after an outage. A subscriber was sent a parent's leave, for its deletion at version 69, and then an enter at version 68.

**Cause.** A prelude lets a parent go when its last child comes off, and sends the parent's events with that leave. The client then holds no state of the parent, so those same events seemed to lack one, and the prelude showed it again.

**Fix.** An event that has been sent needs no state (`has_sent` in `view/src/last_states.rs`).

**Test.** The seed is among those that every change must pass.
