# S71. A paused server makes a superseded session's late change

**State:** fixed.

**Found by** a model tester of the core, on real processes.

**How it showed.** A server was stopped with SIGSTOP. One of its players logged in elsewhere and changed a chest. The old session sent a change 2.5 s later, and the woken server made and acknowledged it. That took 5 of 28 pauses that were aimed at the start of a step.

**Cause.** A step read the clock, and then the sockets. If the pause fell in between, all that had come during it was dated before it. [The lease](s15-a-split-keeps-an-old-session.md) then covered it, and the server didn't know that it had been away.

**Fix.** The clock is read after each round of reads (`server/src/clients.rs`). The views' leases did that already.

**Test.** `a_message_is_never_dated_before_it_was_sent`, beside the fix.

**Cost.** One more reading of the clock in each round.
