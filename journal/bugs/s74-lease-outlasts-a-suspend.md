# S74. A session's lease outlasts a suspend of its server's machine

**State:** fixed.

**Found by** a model tester of the core, on real processes. The suspend was emulated, by a pause and a preloaded clock.

**How it showed.** A server was suspended for 4 s, and one of its players logged in elsewhere. The old session sent a change over 3 s later, and the woken server made it, in 3 tries of 3. After a plain pause it made none.

**Cause.** [The lease](s15-a-split-keeps-an-old-session.md) went by `CLOCK_MONOTONIC`, which stands still in a suspend.

**Fix.** Every `Moment` of a server now comes from `CLOCK_BOOTTIME`, so a suspend is a pause, which the logic and the simulator already know. That covers the leases on sessions and on private layers, the retry limit, and the agreed time of day. The directory's member and the last check of an order to recover use that clock too, so an order lapses in a suspend.

**Not chosen.**

- Counting a forward leap of the wall clock, as the SDKs do. Servers find a wrong wall clock by comparing it with the steady one, and a clock that was set forward would time out every peer.
- `rustix::time`, which was at hand. It passes the C library by, so the bench's slowed time would not have reached it. The `boot-time` crate calls the C library, and `proof/preload` now slows that clock too.

**Limit.** A hypervisor that stops all of a guest's clocks, and doesn't tell it, hides the pause from any program.

**Test.** `a_session_that_was_superseded_while_its_server_was_suspended_changes_nothing`. Its suspend is emulated too. No machine was really suspended.
