# Counting the control loops that react to load

## Problem

Each mechanism that reacts to load can feed another, and [overload has outlived its cause](overload-rules.md) in that way. There were 20 of them at 50ae1f8, and 27 at b2a2ed5.
The goal for the new balancer was at most 14. **That goal is missed, and the count has risen to 33.** The new design removed two loops and added nine.
We then switched 21 of the loops off, one at a time, to find those that are no longer needed. None could be shown to be needless. Two others were made into one.

## What is counted

A control loop is a mechanism in a server that reacts to a timer or to a measured condition by doing, moving, deferring or shedding work. Plain bounds are left out, and so are timeouts that only close a connection.
This page lists those whose condition is load. At b2a2ed5 another 77 reacted to time or to failure, and those have not been counted again.

The list comes from reading the code. Two mechanisms get two rows if they act on different things, even if one measure drives both. A condition that only holds another loop back, such as "believe no round trip while late", gets no row,
unless it has a measure of its own. Paths are under `crates/`.

| mechanism | at b2a2ed5 | now |
| --- | --- | --- |
| **What gives way** | | |
| The overload ladder: ration, refuse logins, push back | `balancer/src/overload.rs` | the same |
| Refuse logins once no server in the cluster has room | | **new:** `balancer/src/balancer.rs` |
| Slow distant objects under overload | `view/src/ration.rs` | the same |
| Ration a crowded viewer | `view/src/ration.rs` | the same |
| A quota of changes for each step, and pushing back on writers | `session/src/sessions.rs` | the same |
| Read only a fifth of the clients in a step | `node/src/front.rs` | the same |
| Merge queued moves | `gateway/src/track.rs` | the same |
| New views wait in line | `view-server/src/arrivals.rs`, by a learned size of set | `view-server/src/server.rs`, by the time that is left |
| Less time for a handshake when the server is full | `server/src/clients.rs` | the same |
| Less time for a Hello in a flood | `session/src/sessions.rs` | **gone**, since the row above now covers it |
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
| **In all** | **27** | **33** |

## Two rules for a flood became one

A server has room for 4,096 connections that have yet to say Hello. When that room was full, the shell gave a handshake 1 s in place of 5. Apart from that, the sessions gave a Hello 1 s once 2,048 clients owed one.
A client that the sessions sent away then kept its place for another second, while its goodbye was delivered. Now the shell alone decides: when the room is full, it drops whoever has idled there for a second.

A throwaway script opened silent WebSockets to `meridian up --servers 1` for 8 s, and timed an honest client's wait for its Greeting. Each figure is the longest wait in one run. Where the server fell behind, the script did too.

| silent connections offered in a second | two rules | one rule |
| --- | --- | --- |
| 1,000 | 20 ms | 73 ms |
| 3,000 | 1,870 ms | 45 ms |
| 6,000 | 1,988 ms | 946 ms |

The bound on such connections is unchanged. One cost is that a flood now fills the room before anything is shortened. A new test, `a_player_gets_in_though_silent_clients_have_filled_the_doorway`, covers the path.
`city --side 4 --servers 4 --tls --seconds 12 --attackers 13 --seed 2219414345` repelled `no_hellos`, and had no violation. With `city --side 4 --servers 6 --links 40 --tls --seconds 18 --faults reconnect --seed 45954264`,
the last client was back after 2.5 s with two rules and 2.3 s with one. Both of those runs were invalid, and neither is large enough to fill the room.

## Switching each loop off

Commit 8d3cd24 has the switches, and the next commit removes them. `MERIDIAN_WITHOUT` names the loops to switch off. The figures are from those switches on the servers of 0f37235, so a run at 8d3cd24 will differ a little.

### In the simulator

    MERIDIAN_WITHOUT=fifth simulate 11318000 --count 800 --overload

Each row compares the same seeds with the loop and without it. The last three columns are the change in the geometric mean of a run's recovery time, of its near objects' longest pause, and of its worst client's pause.
Each time has 100 ms added, since many are zero. The margins are two standard errors.

| switch | what is switched off | seeds | seeds that fail, with and without | recovery | near pause | worst pause |
| --- | --- | --- | --- | --- | --- | --- |
| `outlier` | A slow server ejects itself | 300 | 19, **43** | +7% ± 5 | +4% ± 3 | **+19% ± 6** |
| `waiting-for-front` | The views wait for a late front | 300 | 19, **39** | **+24% ± 4** | **+29% ± 4** | +4% ± 2 |
| `merging` | Merging queued moves | 300 | 19, **33** | **+29% ± 6** | **+14% ± 3** | +3% ± 1 |
| `stretch` | Stretched timeouts, and with them the clients' longer silence | 300 | 19, 24 | **+14% ± 6** | +6% ± 3 | +2% ± 1 |
| `silence` | Only the clients' longer silence | 300 | 19, 25 | **+13% ± 6** | +4% ± 3 | +1% ± 1 |
| `dropping` | Dropping steps: up to four are always made up | 300 | 19, 25 | **+9% ± 3** | **+11% ± 2** | +3% ± 1 |
| `making-up` | Making up any missed step | 300 | 19, 19 | −11% ± 3 | −4% ± 2 | +5% ± 4 |
| `fifth` | Reading a fifth of the clients | 800 | 50, **62** | −11% ± 2 | +3% ± 1 | −1% ± 1 |
| `starved` | A starved server passes on no work | 800 | 50, 50 | +2% ± 2 | **+4% ± 1** | 0% |
| `handover` | A slow leader hands over. Its followers still depose it | 800 | 50, 51 | +1% ± 1 | 0% | +1% ± 1 |
| `deposing` | Followers depose a slow leader. It still hands over | 800 | 50, 49 | 0% | 0% | 0% |
| `batch-patience` | The wait before a retry follows the latency. It is always 400 ms | 800 | 50, 51 | +1% ± 1 | 0% | 0% |
| `shed-writers` | Shedding writers | 300 | 19, 20 | +1% ± 2 | 0% | 0% |
| `ceding` | A busy leader cedes | 300 | 19, 19 | 0% | 0% | 0% |
| `readier` | Passing on a waiting view | 300 | 19, 19 | 0% | 0% | 0% |
| `forwarders` | The tree avoids those that are behind. Seeds from 11319000, with `fan_out` set to 2 so that there is a tree | 1,200 | 60, 63 | 0% ± 1 | 0% | +1% ± 1 |

Without merging, seed 11318079 never came to rest.

The [two stories of crowds](simulated-overload.md#crowds) were played on lucks 0 to 20, with `cargo test -p meridian-simulator --lib crowds::trial -- --ignored --nocapture`.

| switched off | lucks that fail, with the fans alone | with the whole concert |
| --- | --- | --- |
| nothing | 0 | 3 |
| `weights`: every member of a team is as likely to be drawn | **4** | **9** |
| `making-up` | 0 | **8** |
| `shed-writers` | 1 | 2 |
| `fifth`, `readier`, `ceding`, `paces`, `forwarders`, `stragglers` or `shed-views` | 0 | 3, the same lucks |

### On real processes

These ran on seven cores of a busy machine, or on four for the deeper squeeze. All have `--links 40`. A cell lists its runs in the order of their seeds.

`city --side 4 --servers 6 --seconds 22 --faults squeeze:0.125:10`, on seeds 958515501, 939623076 and 2844910956. At this depth the near pause is over its limit of 5 s in every run.

| switched off | recovery, in seconds | near pause, in seconds | |
| --- | --- | --- | --- |
| nothing | 1.1, 1.3, 0.8 | 6.6, 8.0, 5.8 | |
| `fifth` | 0.5, 0.5, 0.4 | **8.2, 8.7, 7.9** | The last run had 498 violations. With `squeeze:0.25:10` and seed 21398112, the near pause rose from 2.1 s to 2.6. |
| `batch-patience` | **1.6, 1.4, 1.4** | 6.2, 9.0, 9.2 | |
| `pacing`, of the applying of entries | **1.7, 3.2, 2.1** | 7.8, 6.7, 7.4 | The first two runs were invalid. |

`concert --servers 12 --fans 7000 --seconds 9 --uneven --fan-logins-per-s 1000 --serve-arg=--threads=2 --slow-time 3`, on seeds 73312333 and 27140191:

| switched off | missed deadlines | sight lag at p99.9, in ms |
| --- | --- | --- |
| nothing | 23, 53 | 176, 179 |
| `early-feeding`: the views begin on a heavier feed sooner | **15,795, 167** | 301, 179 |
| `readier` | 2,092, 2 | 210, 177 |
| `forwarders`, with `stragglers` too in the first run | 5, 111 | **190, 194** |

With `--slow-time 4` and seed 153273461, that concert had no miss with every loop, and 1,105 with those four off, in one second in which the machine stalled.

| run | seed | switched off | with the loop | without it |
| --- | --- | --- | --- | --- |
| `stampede --fans 200 --servers 8 --seconds 8 --serve-arg=--threads=4 --slow-time 2` | 3022426300 | `shed-writers` | No miss, and the busiest front was 49% busy | No miss, and 58% |
| the same with `--servers 12 --uneven` | 1117031719 | `shed-writers` | No miss, and 34% | **1.8 million misses**, and 98% |
| `crowd-sudden --servers 12 --fans 7000 --scale 0.5 --seconds 14 --uneven --serve-arg=--threads=2 --slow-time 3` | 3254212152 | `readier` | No miss, and a sight lag of 168 ms at p99.9 | The same |
| the same | the same | `forwarders` | the same run | No miss, and 174 ms |
| `city --side 4 --servers 4 --seconds 10 --serve-arg=--threads=4` | 2133131765 | `borrowing`: every batch is shared among all threads | 1.60 cores | **1.83 cores** |

## Choice

A loop could go only if the runs made it act, and nothing got worse without it. Those with a figure in bold stay for that reason. The rest stay because the runs did not settle the matter:

- **Passing on a waiting view** changed nothing in the simulator, where a view never waits for time. The real runs disagree with each other. It is the likeliest to go, and needs the whole concert on 24 servers to decide.
- **Ceding, and the faster follower standing first**, were made for a region far busier than any in these runs. [The failover's runs](failover.md#runs) are the evidence for them.
- **A slow leader's handover** has two halves, and either covers for the other. Taking out one half would not lower the count. Ceding can't replace them, since it goes by how busy a host is, and a slow disk or a starved CPU doesn't show in that.
- **Shedding viewers, and leaving a slow mirror behind**, have little to do in the simulated crowds. Without the second, one stalled helper would hold up the snapshots of all the others.

The evidence for the tree's avoidance of forwarders is weak too: the sight lag was 3 to 8% longer without it in three runs of three, and the simulator shows almost nothing.

These twelve were not switched off: the ladder, refusing logins in a full cluster, slowing distant objects, rationing, the quota of changes, the line of new views, the time for arrivals,
the time for a handshake, naming helpers, retiring helpers, the coordinator's moves, and the granting of slices. Most are what the promises or a crowd directly require.

## Wrong guesses

- **That a thread for the views would make the rules for late steps needless.** Reading a fifth of the clients and making up steps both still matter, and the new thread brought two more rules.
- **That a front without views could take all of a crowd's writers.** One of full speed just can. One of half speed collapses.
- **That a sweep which shows no change means that a loop is needless.** The simulator saw nothing in shedding writers or in the wait before a retry, and real runs did.

## The count after the redesign

The redesign was to remove eight of the 33. **It removed three and added nine, so there are 39.** This count is from a search for each use of a load, of starvation or of the stretch, and from the modules' own summaries. It may have missed some.

| gone | added |
| --- | --- |
| Reading a fifth of the clients | Credit, so that writers merge their moves (`session/src/session.rs`) |
| The wait before a batch is sent again, which followed the latency | Pacing a slow client (`session/src/pacer.rs`) |
| Beginning on a heavier feed sooner | Telling clients to dial no spares (`node/src/front.rs`) |
| | A moving view has the views step on a late cue (`node/src/cadence.rs`) |
| | Gathering packets for a stalled host (`mesh/src/peer.rs`) |
| | Proposing nothing while a verdict is awaited (`host/src/verdict.rs`) |
| | Cutting a crowd's patches again (`balancer/src/patches.rs`) |
| | Beginning avatars' grace again while callers wait (`host/src/expiry.rs`) |
| | Withholding frames that outrun their lease (`view-server/src/outbox.rs`) |

Stand-ins and the relief of slow voters react to load too, and were in neither count.
No loop was deleted at this count. The likeliest to be needless are still the three that act only in a full concert: passing on a waiting view, ceding, and the followers' paces. They can't be judged while that concert fails with them.

## With the planner from counts

[One planner](one-planner.md) replaced five of the 39: naming helpers, retiring them, shedding viewers, drawing a new view's server by its room, and cutting patches again. It reads no measure of time, so it is not one itself.
A crowd's writers go by counts too, though other servers still shed theirs by time. One loop is new: a team doubles if logins queue while its crowd hardly grows. **That makes four fewer.**
A member that is behind is still passed over, which has the row of passing on a waiting view.

## What is left

Reaching 14 needs another design, and not deletions. Five loops decide who leads a region: the coordinator's moves, a slow server's rest, its handover, ceding, and the followers' paces. One measure of how fast each server is might serve them all.

## With rounds, and one planner

**The goal was at most 20, and it is missed: there are 34.** This count is from the two changes' own lists, and not from a new search.

| gone | added |
| --- | --- |
| Naming helpers, retiring them, shedding viewers, drawing a view's server, and cutting patches again. [They go by counts now](one-planner.md) | Steps that are further apart (`balancer/src/overload.rs`) |
| Refusing logins in a full cluster, which is the ladder's first level | News that waits for a frame (`session/src/line.rs`) |
| Telling clients to dial no spares, which is the longer silence | Putting handshakes off (`server/src/lobby.rs`) |
| A moving view's step on a late cue | The host first (`server/src/host_first.rs`) |
| Ceding, the followers' paces and a slow leader's handover, which are one (`host/src/leaders.rs`) | A full stand-in counts fewer seats (`balancer/src/balancer.rs`) |

Ten went and five came. What has changed more is how many of them decide anything. Nine now only read [one policy](rounds.md): the ladder, slowing distant objects, pushing back, the longer silence, credit,
the steps' spacing, news, handshakes, and how many beats a step serves. Counted as one, they would leave 26.

The merged choice of a leader goes by how busy hosts are, where followers once timed their own batches. **It has not been measured on a crowd's failover**, which the paces were made for, and the simulator's batches were too small to have one.

## With the measure of stolen CPU

**There are 32, and the goal of 20 is still missed.** [The host no longer goes first](stolen-cpu.md), and a slow front's steps are no longer spaced out. A suspect host's dropping of entries joins the row of its proposing none.

f8e63046 has the switches. Each cell has the mean pause of twelve simulated cities in seconds, or of six for the crash.

| switched off | all at 12% | two at 2% | all at 20%, and a crash |
| --- | --- | --- | --- |
| nothing | 4.2 | 3.4 | 6.9 |
| **Steps that are further apart** | 4.3 | 3.4 | 6.8 |
| Putting handshakes off | **5.3** | 3.3 | 7.5 |
| Gathering packets for a stalled host | 4.3 | **3.8** | 7.1 |
| News that waits for a frame | 4.5 | 3.4 | **7.7** |
| One beat after a slow step of the views | 4.4 | 3.4 | 6.9 |

Only the first went. Without it, one of the 300 seeds from `14100000 --overload` failed: 14100111, with all servers at 12%, paused for 7.8 s. In one pair of the check's `squeezed`, the longest pauses were 11.1 and 20.8 s with it, and 7.9 and 21.4 without.
