# H27. A client's reads of running regions queued behind its reads of a stopped one

State: fixed.

**How it showed.** In a world of 100 regions, one service read 50 different objects of a stopped region each second. Its reads of objects in running regions then took 13 s, and that was still rising. Its changes, its frames and other clients were not held up.

**Causes.** The SDKs have 64 reads on their way at a time, and a server allows only 256. So a refusal must not take much longer than an answer, and it did for three reasons.

1. The server first searched the running regions one at a time, which took up to 3 s.
2. A second read of the same object waited up to 500 ms for its search to begin.
3. A server counted a region's 5 s from the first request that had waited for it, however long the region had been stopped by then.

**Fix.** The search is now [one survey](d14-search-for-an-object-is-slow.md), and begins at once if a refusal waits for it. For reads and scans the 5 s count from when the server last heard an owner.
A refusal then takes about three steps. In the same case the slowest read of a running region takes 0.12 s, on three busy cores.

**Tests.** `reads_of_a_stopped_region_do_not_hold_up_those_of_a_running_one` and the next, in `proof/simulator/src/simulation/stories/stopped_regions.rs`. They [replace a test of the SDK alone](../test-changes.md#the-search-for-an-object).

**What is left.** In the first 5 s for which any region has no owner, reads that may need it are neither answered nor refused. A client that has 64 of those waits with its other reads too, as [the guarantees allow](../../docs/concepts/guarantees.md).
