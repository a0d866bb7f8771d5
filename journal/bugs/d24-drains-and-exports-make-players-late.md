# D24. Drains and exports make players late

**State:** open.

**Found by** model testers, with benchmarks and recorded runs on real processes.

**How it showed.** Draining two servers of five [missed 26,190 deadlines](../check-of-0.2.md) of players 80 ms away. An export pauses every owner, [for up to 2 s](../breaking-logs-upgrades-and-exports.md) if one server is uneven.

**Cause.** Not traced for drains.

**Fix.** Distant viewers now have [a step to spare](d30-no-time-to-spare.md), and [one wait in a drain](d31-refusal-waits-for-other-ground.md) is gone. These runs have not been repeated since.

**Test.** None yet.
