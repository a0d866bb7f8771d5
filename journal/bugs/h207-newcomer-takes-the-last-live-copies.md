# H207. A newcomer's crash stops regions whose two old servers never failed

**State:** open, with no test. It is the same at c9aa2778.

**Found by** a model tester, on real processes, while [trying L202's fix](../breaking-the-fixes-of-losses.md).

**How it shows.** This is the path that [the guide](../../docs/operating/operations.md#deleting-a-disk) gives to an orchestrator that can't drain, and one crash.

1. Stop one of three servers with SIGTERM and no drain, and delete its disk.
2. Start a fourth. After 5 s, the only voters of 8 of the 16 regions are the newcomer and one old server.
3. Kill the newcomer, and start it again. Those 8 regions wait for the deleted server, also once that is lost.

`meridian recover --if-safe` starts them, and nothing is lost. [The limits](../../docs/concepts/limits.md) allow the wait, since a second server has crashed before the first was declared lost.

**Cause, from reading.** For 30 s the stopped server still counts as a place for copies (`Ledger::sites`). So the plan that gives the newcomer its share leaves the stopped server most of its copies, and takes others from the two live servers.
A region that could have three live copies has two, and one of those is on the least proven machine.

**What should be true.** While a region is a copy short, no plan takes a copy from one of its live servers. That changes the planner, which every fault test goes through, and has not been tried.
