# L202. An orchestrator that trusts `/ready` deletes the last copies

**State:** fixed.

**Found by** a model tester, on real processes: start a server, wait for `/ready`, send an old one SIGTERM, delete its disk, three times over.

**How it showed.** Regions stopped for good, and could lose changes. Each old server logged "all is handed over", and exited with 0.

**Cause.** A server that is stopped keeps its copies for 30 s, since it is expected back. The next newcomer was ready within seconds, as it looked only at its own copies. So the second disk went before the first one's copies were rebuilt.

**Fix.**

- The ledger lists each server with a new data folder as a newcomer, whose `/ready` fails. The coordinator strikes it once it has work and every region has its planned copies on servers that run and stay (`coordinator/newcomers.rs`). It also does so if no other server is left to take clients.
- A stopping server's last line says whether its folder may be deleted, and so do `status` and `drain`. If regions lose their majority by the stop, while other servers go on, it exits with 3 (`cli/src/farewell.rs`).

**Options that were reasoned through, and not built.**

| option | why not |
| --- | --- |
| Every server is unready while a region is short of a copy | One crash would take the whole cluster out of its load balancer. |
| Every process waits so, at its start | With one domain down, restarts would take the rest out one by one. And a newcomer that crashed would have to be told from an old server by a guess. |
| SIGTERM drains | Each restart would move all of a server's copies twice. Three servers have nowhere to move them, and a large drain outlasts any orchestrator's patience. |
| The newcomer polls the status | Each newcomer would read every server's report. |

**Costs.** A replacement without a drain takes over 30 s a server. While a region can't get all its copies, as with one of three domains down, new servers work but get no connections from a load balancer.

**Limit.** An orchestrator that starts several servers, and then deletes several without waiting again, can still delete every copy. No readiness can say "one, but not two". The second stop exits with 3, and the guide asks for one at a time, or a drain.

**Tests.** `crates/cli/tests/operating/replacement.rs`, and two in `coordinator/tests.rs`.
