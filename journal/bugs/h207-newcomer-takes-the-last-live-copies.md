# H207. A newcomer's crash stops regions whose two old servers never failed

**State:** fixed. `directory/src/coordinator/tests.rs` shows the plan that caused it.

**Found by** a model tester, on real processes, while [trying L202's fix](../breaking-the-fixes-of-losses.md).

**How it shows.** This is the path that [the guide](../../docs/operating/operations.md#deleting-a-disk) gives to an orchestrator that can't drain, and one crash.

1. Stop one of three servers with SIGTERM and no drain, and delete its disk.
2. Start a fourth. After 5 s, the only voters of 8 of the 16 regions are the newcomer and one old server.
3. Kill the newcomer, and start it again. Those 8 regions wait for the deleted server, also once that is lost.

`meridian recover --if-safe` starts them, and nothing is lost. [The limits](../../docs/concepts/limits.md) allow the wait, since a second server has crashed before the first was declared lost.

**Cause.** For 30 s the stopped server still counts as a place for copies (`Ledger::sites`). So the plan that gives the newcomer its share leaves the stopped server most of its copies, and takes others from the two live servers.
A region that could have three live copies has two, and one of those is on the least proven machine.

**Fix.** A server on a new folder gets no share while another is away and not yet lost, for a minute at most. The planner is unchanged. The price is that a server which is added just after a crash takes no work for up to 30 s. Its `/ready` failed for that long already.
