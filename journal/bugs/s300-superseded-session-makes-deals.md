# S300. A superseded session goes on making deals

State: fixed. It was found by `economy` and `clients`, a model-run check of 0.3.0.

**How it showed.** Five seconds after its heir had logged in, a worker's deal overwrote the gold that the heir had set. Its bans and journal sizes were made too.

**The cause.** Only `submit` asked for the lease. `transact`, `set_rule` and `journal` each had a way of their own to the gateway.

**The fix.** [One gate](../one-gate.md). A fenced deal asks its keeper for a refusal, and is told whatever verdict stands. Any other write that may have a copy elsewhere goes unanswered until the session ends.

**The tests.** The simulator's `stories/gate.rs`. Two of its four fail with the fence off, and the others hold that a true outcome and a legal write still get through.

**The cost.** A service with an avatar makes no deal or ruling while that avatar's region is stopped, and its first one after a reconnect waits for one commit. A superseded session can use a deal's id up, as `UNAVAILABLE`. A service with no avatar pays nothing.
