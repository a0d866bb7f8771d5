# H300. On 1,024 regions, handoffs stopped the world

**State:** fixed. The goals of 60 s and 1 s were each met in one run, on five cores of a quiet machine.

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

**What a tester of the fix found.** Five servers had 400 objects and 4,000 changes a second. Two were lost, 819 regions were recovered, a third was restarted, and the other 205 were recovered. The second `recover` failed after 69 s. The world was whole after 192 s in one run, and not after 265 s in another. On 256 regions it took 8 s. The likely cause is that a census grows with the square of the regions, and begins again at each recovery. It was not profiled. Seven other runs on 1,024 regions lost, duplicated and stranded nothing.

## The second fix

**Causes.** Committed entries waited in one queue, so a client's was behind a census's. A hundred leads were handed at once to copies that had yet to apply their logs. Each subscription looked through every outbox for free. And `recover` waited for a fixed minute, both for an order that had lapsed and for a census that was getting on.

**Fix.** [A host's turn](../a-hosts-turn.md), which has the figures. `recover` now gives up 20 s after an order if a server still offers a copy, and otherwise a minute after the census last got further.

**Tests.** In `burst_tests.rs`: a client's change during a census, a lead for a server with a backlog, and a subscription's charge. `long_job_tests.rs`. A follower that is far behind, in `replication`. Two in `cli/src/recover.rs`. The number of leads a heartbeat, and the gathering of chores, have none.

**Cost.** A server with over 256 copies hands over 80 leads a second, so with 1,024 a drain takes about 3 s longer. Followers catch up at 100 MB a second at most, from each server. A large scan takes a few more commits, and is paged for the owner's own front too. A heartbeat has one more byte.

**What is left.** A census still grows with the square of the regions. A restart during a recovery still needs a second `recover`.
