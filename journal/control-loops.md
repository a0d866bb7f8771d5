# Counting the control loops that react to load

## Problem

Each mechanism that reacts to load can feed another, and [overload has outlived its cause](overload-rules.md) in that way. There were 20 of them at 50ae1f8, and 27 at b2a2ed5.
The goal for the new balancer was at most 14. **That goal is missed: there are 32.** The new design removed two and added eight. We then tried taking most of them out, one at a time, and the trials are still going on.

## What is counted

A control loop is a mechanism in a server that reacts to a timer or to a measured condition by doing, moving, deferring or shedding work. Plain bounds are left out, and so are timeouts that only close a connection.
This page lists those whose condition is load. At b2a2ed5 another 77 reacted to time or to failure, and those have not been counted again.

The list is made by hand. Two mechanisms get two rows if they act on different things, even if one measure drives both. A condition that only holds another loop back, such as "believe no round trip while late", gets no row,
unless it has a measure of its own. Paths are under `crates/`.

| mechanism | at b2a2ed5 | now |
| --- | --- | --- |
| **What gives way** | | |
| The overload ladder: ration, refuse logins, push back | `balancer/src/overload.rs` | the same |
| Slow distant objects under overload | `view/src/ration.rs` | the same |
| Ration a crowded viewer | `view/src/ration.rs` | the same |
| A quota of changes for each step, and pushing back on writers | `session/src/sessions.rs` | the same |
| Read only a fifth of the clients in a step | `node/src/front.rs` | the same |
| Merge queued moves | `gateway/src/track.rs` | the same |
| New views wait in line | `view-server/src/arrivals.rs`, by a learned size of set | `view-server/src/server.rs`, by the time that is left |
| Less time for a handshake when the server is full | `server/src/clients.rs` | the same |
| Less time for a Hello in a flood | `session/src/sessions.rs` | **gone** |
| **Sharing a server's time** | | |
| Borrow threads | `view-server/src/threading.rs` | `server/src/pool.rs` |
| Read sockets on a second thread | `node/src/front.rs` | **gone** |
| Make up or drop missed steps | `node/src/front.rs` | `node/src/views.rs` |
| Time for arrivals between late steps | `server/src/threads.rs`, for new connections | `server/src/views_thread.rs`, for new views |
| Pace the applying of entries | `host/src/host.rs` | the same |
| The views wait for a late front | | **new:** `node/src/views.rs` |
| The views begin on a heavier feed sooner | | **new:** `node/src/views.rs` |
| **Patience** | | |
| Timeouts stretch with the median load | `world/src/time.rs` | the same |
| Clients are told to bear a longer silence | `session/src/sessions.rs` | the same |
| The wait before a batch is sent again follows the latency | `gateway/src/gateway.rs` | the same |
| **Placing viewers and writers** | | |
| Name helpers | `balancer/src/crowds.rs` | `balancer/src/teams.rs` |
| Retire helpers | `balancer/src/crowds.rs` | `balancer/src/teams.rs` |
| Shed viewers | `balancer/src/crowds.rs` | `balancer/src/busy.rs` and `routes.rs` |
| Shed writers | `balancer/src/crowds.rs` | `balancer/src/writers.rs` |
| Freeze balancing after an overload | `balancer/src/balancer.rs` | **gone** |
| A server that is starved of CPU passes on no work | | **new:** `host/src/lateness.rs` |
| Draw a new view's server by its room | | **new:** `balancer/src/routes.rs` |
| Pass a waiting view on from a server that is behind | | **new:** `balancer/src/routes.rs` |
| **Placing regions** | | |
| The coordinator moves regions by load | `directory/src/coordinator/balance.rs` | the same |
| A slow server ejects itself, and rests | `mesh/src/outlier.rs` | the same |
| A slow leader hands its regions over | `host/src/host.rs` | the same |
| A busy leader cedes a region | | **new:** `host/src/ceding.rs` |
| The faster follower stands for election first | | **new:** `host/src/pace.rs` |
| **Feeds** | | |
| The tree avoids forwarders that are behind | `feed/src/tree.rs` | the same |
| A mirror grants slices of a snapshot | `feed/src/mirror.rs` | the same |
| Mirrors that share a snapshot leave a slow one behind | | **new:** `feed/src/cohort.rs` |
| **In all** | **27** | **32** |

