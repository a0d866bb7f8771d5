# H300. On 1,024 regions, handoffs stopped the world

**State:** the collapses are fixed. The goal that a bystander waits for at most 1 s is not met on a busy machine, and was not tried on a quiet one.

**Found by** `limits`, `known` and `review`, model-run checks of 0.3.0.

**How it showed.** Scattered creations held a bystander up for 49 s. A recovery of 4 million objects had not ended after 7 minutes. Objects that waited for stopped regions kept idle hosts 99% busy, and refused finds then stalled them for 20 s. Healthy servers were judged slow, and dropped "a message that makes no sense".

**Causes.**

- Nothing bounded the number of lanes, each tick walked them all, and repeats never backed off.
- A busy host read too little of its links, so its own backlog passed for a slow network.
- Each open find walked the whole outbox after every entry, and a refused one stayed open for two minutes.
- An owner that was deposed before its first entry passed its `TakeOver` on, with clients' batches behind it.

**Fix.** [Handoff windows](../handoff-windows.md), which has the figures. A find follows only what each entry posts. It is opened first where there is no owner, and closed when it is refused. An owner keeps its opening command to itself.

**Tests.** `host/src/host/burst_tests.rs` and the last of `fault_tests.rs`. Those of scattered creations, stopped regions and the deposed owner were run on f7cf9b1f, and failed. That of the census passes there, since virtual time gives a host unlimited CPU. `courier/tests.rs` holds the census to its window. The reads of a link and the turns at a census's steps have no test of their own.

**Cost.** No format changes. A heavy writer's answers now come as its handoffs leave. A handoff whose loss goes unnoticed twice waits 3 s for its third try, and not 1.5 s. During a census, a player's read may wait for its region's turn. A mirror's read that keeps missing rests for up to 2 s.

**What a tester of the fix found, and is open.** Five servers had 400 objects and 4,000 changes a second. Two were lost, 819 regions were recovered, a third was restarted, and the other 205 were recovered. The second `recover` failed after 69 s. The world was whole after 192 s in one run, and not after 265 s in another. On 256 regions it took 8 s. The likely cause is that a census grows with the square of the regions, and begins again at each recovery. It was not profiled. Seven other runs on 1,024 regions lost, duplicated and stranded nothing.
