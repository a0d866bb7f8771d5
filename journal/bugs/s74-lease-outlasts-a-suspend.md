# S74. A session's lease outlasts a suspend of its server's machine

**State:** open.

**Found by** a model tester of the core, on real processes. The suspend was emulated, by a pause and a preloaded clock.

**How it showed.** A server was suspended for 4 s, and one of its players logged in elsewhere. The old session sent a change over 3 s later, and the woken server made it, in 3 tries of 3. After a plain pause it made none.

**Cause.** [The lease](s15-a-split-keeps-an-old-session.md) goes by `CLOCK_MONOTONIC`, which stands still in a suspend.

**Fix.** None has been tried. A front could age its leases by any forward leap of its wall clock. That would not help a virtual machine all of whose clocks have stood still.

**Test.** None yet.
