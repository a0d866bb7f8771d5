# D23. Hiccups and crowds miss deadlines

**State:** open.

**Found by** model testers, with benchmarks and recorded runs on real processes.

**How it showed.** A city with hiccups missed [thousands of deadlines](../late-steps.md) of players 120 ms away, and so did [a crowd of 11,000](../where-the-concert-tips.md).

**Cause.** Not traced. One suspect is the time between a view's step and its last send.

**Fix.** Distant viewers now have [a step to spare](d30-no-time-to-spare.md). These runs have not been repeated since.

**Test.** None yet.
