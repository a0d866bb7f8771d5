# A mirror holds a lease on a region's feed

## Problem

A revoked layer must close within 300 ms, whatever fails. A view trusted its avatar's region for three heartbeats after it last heard the owner. Heartbeats are 100 ms apart up to 66 servers, and 1.5 ms for each
server beyond that. So on 256 servers the trust lasted up to 1,152 ms. No test had more than a dozen servers.

The story `a_split_closes_a_layer_as_soon_in_a_large_cluster_as_in_a_small_one` makes a hidden object beside a player every 20 ms, cuts the avatar's region off, and notes when the last one is shown.
It also holds each object before the split to 250 ms. It has 7 and 128 servers, and `SERVERS=1000` gives it another size, which takes 7 minutes and 11 GB.

| simulated servers | before | with leases |
| --- | --- | --- |
| 7 | 170 ms | 170 ms |
| 256 | 1,025 ms | 125 ms |
| 1,000 | not run to its end | 105 ms |

Each figure is one split, and depends on where in a tick that falls. On 128 servers it was 265 ms.

## Options

Only the last was built.

1. **Trust for a fixed 300 ms.** A quiet region speaks only at heartbeats, so a healthy cluster of over 200 servers would lose its private layers for part of each.
2. **Also have every publisher speak to every mirror ten times a second.** Every mirror subscribes to every server, so that is a faster heartbeat under another name.
3. **Speak that often only to nearby mirrors.** That is cheap. But trust would still run from when a word arrives, so a word that was held up would prolong it. It would also still need the page by which an owner says that it is unsure, and the wait after a pause.
4. **The mirror asks.** It names the time by its own clock. An owner that holds its Raft lease sends that time back in the feed, behind all that it has committed. The lease ends 300 ms after the asking.

The fourth compares no clocks and counts no heartbeats. It removed the page `Unsure`, and the view's guess at whether it had just woken. A lease stays true when its region changes owner, so a planned change closes nothing.
A mirror asks only while it has, or has had in the last 10 s, a player with something private. It then leases all the regions that its interest touches, so that a step over a border waits for nothing.
That costs one request and one answer each 100 ms for each of their owners, whatever the cluster's size.

The price is that the round trip counts. With over about 150 ms between two servers, leases have gaps, where the old rule put up with any steady delay. It was wrong to: a revocation is as late as the feed.

We feared that an overload would starve private viewers, since it lengthens round trips. So the seeds 1 to 24 of `--overload` were played with every viewer a player, once with no layer and once with one.
In the 15 where near objects paused, the longest pause was from 1.4 s shorter to 1.5 s longer with the layer. It was over the 5 s allowed in one seed without the layer, and in two with it (seed 12: 4.0 s and 5.5 s). The old rule was not played that way.

## What the owner's lease lacked

The answer is only as good as the Raft lease behind it, and reading that showed two holes. Each has a test in `replication/src/tests/leases.rs`.

- It went by a clock that leaves out the process's own stalls. So a leader that was paused for 3 s woke with most of its lease, beside a successor.
- A successor that is told to stand waits for no timeout, and the old leader kept its lease meanwhile. It has none now from then until its next commit.

A transfer that was given up still restored the lease, though the word to stand could yet arrive. That was [closed later](breaking-views-and-leases.md#what-broke).

The owner's lease has since given way to [a read index](liveness.md#a-lease-would-have-held-up-every-election), which has none of these holes.

## Whatever else was counted in heartbeats

| what | in a large cluster | now |
| --- | --- | --- |
| A front takes its host for stuck after 1.5 s with no list of peers | From 1,000 servers, every healthy server would send its clients away | The host gives a sign of life each 500 ms |
| A roll call waits for servers that were in reach in the last eighth of the grace period, or 700 ms | With 1,000 servers and a grace under 12 s, it could find a connected player away | It always waits for those in reach at the last heartbeat |
| A server that is told to stop listens for 900 ms, to learn whether another has just died | From about 130 servers, a death takes longer to notice | It listens for as long as that takes |
| A failover, and so the 5 s for recovery | 6.7 s at the heartbeat of 1,000 servers | Unchanged. It costs time and no right answer, and needs deaths to be noticed by neighbours |

The run on 1,000 servers had not ended after 27 minutes, with 96% of its time in `Mesh::path`. While servers are out of touch, each heartbeat lists most of them, and each path searched every peer's lists.
Those are now looked up, and the whole run takes 7 minutes.

## A lease must not stretch

Leases went by the clock for timeouts, which runs up to eight times slower while most servers are overloaded. So a revoked layer could stay open for 2.4 s.
`an_overload_keeps_a_revoked_layer_open_no_longer` makes every disk slow, and revokes a layer beyond a split. On the old rule the player was shown an object that was submitted 875 ms after the split.

1. **Delay the revocation's answer until stretched leases have ended.** A successor, or the region that an avatar has jumped to, doesn't know what leases were granted. Not built.
2. **Use the steady clock, and nothing more.** In an overload an answer takes over 300 ms, so each lease has ended when it arrives.
3. **Use the steady clock, and withhold frames.** While timeouts are stretched, a view writes its frame with no lease. The frame leaves once a lease covers the moment of its writing, if the avatar still has the layers. Otherwise it is dropped, and the view with it.

2c07fff4 has the second behind a switch. These are the longest pauses of near objects, in seconds, in five simulated cities. Their four servers have a quarter of their CPU for 20 s, and one viewer in five is a player.

| the players have | pauses |
| --- | --- |
| no layer | 2.8, 2.7, 2.7, 2.6, 3.0 |
| a layer, under the second option | 14.8, 10.2, 11.5, 13.0, 16.2 |
| **a layer, under the third** | 4.7, 3.6, 2.4, 2.6, 3.2 |

At 40% of the CPU all three rows are between 1.3 and 2.2 s. Nothing changes while timeouts are not stretched.
The price is a reconnection for a player whose withheld frame can't be confirmed: after a revocation, or a jump beyond the mirror. A layer that is revoked and granted again between two looks at the feeds counts as never lost.

**A wrong guess.** We first gave every viewer a layer, and the second option then did best. Views that got no frames freed the CPU that leases needed. It starves only a minority.

The views' thread also read the clock before its queues. If it was stopped in between, it judged new objects by an old time. It now reads the clock afterwards.

## A first lease

A request waited for the owner's next tick to send its probe. Since [heartbeats share packets](packets-by-kind.md), the probe and its echo could each wait as long again. A renewal has that time. But a first lease holds up a view's first frame, and every change that needs the view's word.
In `400000895 --hostile --links internet` that cost a distant login a step, and its changes were 9 ms late.

In 742f02e5 an owner probed at once for a mirror that had no lease left, and proposed an empty entry, whose packets carried the probe and the echo. That seed's last change committed 23 ms sooner.
We took it out for a while, since two other seeds of `--hostile --links internet` then failed. It had only changed their course, and is back.
5400020546 showed [a slow election](bugs/d3-overload-freezes-near-objects.md#an-election-among-three-slow-servers).
In 263007097 one state was 0.4 ms late during a drain. Its writer had just logged in again, and the change waited for that login and for a view that had to open twice. That is D1, and still open.

## A wrong guess

The first test of words that are held up delayed them by 600 ms, and hardly failed on the old rule. By then the mirror has given the owner up, and drops them. The test now delays them by 290 ms, and fails if a lease is counted from the answer.

## A test that changed

`nor_is_it_seen_just_after_the_views_server_was_paused` asked that nothing private be shown for 300 ms after a pause, though the region was well. A fresh lease now comes sooner, rightly. The test instead delivers what was on its way
at the pause and nothing more, at each step of a tick, and asks that nothing be shown at all. It fails if a lease is counted from the answer.
