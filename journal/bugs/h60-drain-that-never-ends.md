# H60. A drain that would cost copies never ends

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A world of one region had five servers. One command drained two of the region's servers, and then the two that had no copy. It was not refused, and never ended.

**Cause.** Each drain was checked only against the regions that were planned on that very server.

**Fix.** The regions of servers that are already draining count too (`Ledger::drain`).

**Test.** `drains_that_together_would_cost_a_copy_are_refused_in_any_order`, in `directory/src/coordinator/tests.rs`.

**Cost.** None.
