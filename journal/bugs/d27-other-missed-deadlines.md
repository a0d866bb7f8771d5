# D27. Other missed deadlines

**State:** open.

**Found by** model testers, with benchmarks and recorded runs on real processes.

**How it showed.** [The open bugs](../../docs/reference/open-bugs.md#without-a-test) list the cases. A few simulated runs are late too.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** None yet.
