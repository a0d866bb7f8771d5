# The last second of a failover

## Problem

After one machine fails, the worst client should be exact and writing again within 3 s. The bench said 0.9 to 2.1 s.
The audit, with a crowd, said 3.1 to 3.6 s whenever a server was paused or deafened.

We kept one of its records, and checked it again with the excuses cut to 1.4 s and to 2.3 s. That shows what was still wrong at each moment.

| until | what was wrong | why |
| --- | --- | --- |
| 1.5 to 1.7 s, paused | everything, for that server's clients | They wait 1.5 s before they take silence for failure. |
| 2.0 s, deafened | everything, in that server's regions | A deaf leader still sends heartbeats. It took 1.2 s to give up, and only then did its followers start their 0.6 s. |
| 3.1 to 3.6 s, both | only distant objects in the crowd | Their changes came up to 2 s late, and then waited up to 1.6 s for [their turn](rationing.md). |

So the last 1.6 s was no part of the failover at all.

## Options

Only the choices were built.

| for | option | |
| --- | --- | --- |
| deafness | A leader gives up after 0.6 s | Still 1.2 s in all, and a busy follower would depose it sooner. |
| | **Followers ignore a leader that they can't answer** | The mesh knows that after 0.4 s. |
| the crowd | Clients give up after 1 s | Gains 0.5 s, which isn't enough, and one lost packet on a long link would move them. |
| | Send every late change at once | A server can't tell a late change from a new one, and a crowd's would all fall in one tick. |
| | **Go round faster after any server is lost** | Needs no new state for each object or viewer. Crowds pay for a failure that may not concern them. |

## Choice

A follower still takes a deaf leader's entries, but they no longer put its election off. And for 2.4 s after a server
loses a peer, its crowded viewers' hands go 2.5 times as fast, as long as they are within their budgets.

The audit's "last excuse", in seconds, for each fault of each run. All were `--servers 6 --tls --crowd 1500`, with data
in memory, on twelve cores that builds were using too.

| build | seed | deafened | paused | other | promises |
| --- | --- | --- | --- | --- | --- |
| before, 0a3d24a | 101 | 3.6, 3.4 | 3.2, 3.1 | | all kept |
| after, a debug build | 101 | 2.5, 1.4 | 1.8, 1.7 | | 609 misses of time, most before the first fault. We were compiling on its cores |
| after, 6fdfaf7 | 101 | 1.4, 1.3 | 1.9, 2.2 | | `Stale` once, by 1 ms, before the first fault |
| the same | 142717633 | 2.1 | **3.6** | isolated 0.8, muted 0.8 | all kept |
| the same | 420916946 | 1.3 | 2.2 | killed 0.9, wiped 0.8 | all kept |

In the run with 3.6 s, all was well from 2.3 s on, but for one check of one viewer. It had teleported, and ignored its
Redirect. We infer that this was because that server had been slow to open a socket 1.8 s earlier: the audit's client
counts that as a failure, and the SDKs don't. [The advice](../docs/reference/protocol.md#finding-a-server) now says which is meant.

**What the haste costs a large crowd is not known.** We tried `bench concert --fans 3000 --servers 6 --faults pause
--seconds 24 --seed 771` without it (0a3d24a) and with it (6fdfaf7), but builds took most of the cores. Both runs were
invalid, and neither had caught up 90 s after its last change was due. The bench then read back a world that was still
being written, and we take its thousands of `lost` and few `two_owners` to come from that. At acbb239, with
[more room under overload](overload.md) and quieter cores, the run was valid and nothing was wrong. It had 4,874 misses
of time, and its longest pause was 4.0 s, which ended with one state that was under 1 ms overdue.

A server that its peers reach but its clients don't is lost to nobody, so a crowd gets no haste then.

## Wrong guesses

[We had shared the 3 s out](finding-a-server.md) between noticing silence and finding another server. That left nothing
for a crowd's turn, which comes after both.
