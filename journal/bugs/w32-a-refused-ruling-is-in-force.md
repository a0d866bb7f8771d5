# W32. A ban is refused and yet in force

State: fixed. The journal had admitted it, and a model tester showed it on real processes.

**How it showed.** With one region stopped, a ban and a lifting were refused as `UNAVAILABLE`, and took effect.

**The cause.** The gateway gave a ruling up as it does a read, though other keepers had taken it.

**The fix.** A ruling is refused only while no copy can have reached [its arbiter](l28-a-resent-ruling-is-made-again.md), and otherwise waits. Regions hear that the world has parcels before the first is made. The SDKs send `attempt` 0 at first, by which a server knows that no other has had the request.

**The tests** are in `node/src/front/ruling_tests.rs` and `session/src/rulings.rs`.

**The cost.** A ruling may stay unanswered while a keeper is stopped. The SDKs of 0.2.0 may begin with a higher attempt, and then wait where today's are refused.
