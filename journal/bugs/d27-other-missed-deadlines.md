# D27. Other missed deadlines

**State:** open.

**Found by** model testers, with benchmarks and recorded runs on real processes.

**How it showed.** [The open bugs](../../docs/reference/open-bugs.md) list the cases. A few simulated runs are late too.

**Cause.** Not traced.

**Fix.** None has been tried.

**Tests.** [Two of the cases have stories](../stories-of-open-bugs.md) that are expected to fail, in `stolen_cpu.rs` and `crowds.rs`.
