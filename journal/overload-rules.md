# Making overload end when its cause does

## Problem

Ten seconds without CPU took from 2 s to over 20 s to recover from, and over three times the memory. There were 46 control loops
and eight tests that meant "overloaded", each added for one run that had missed. Many answered slowness with more work:
elections, snapshots, moved viewers and repeated batches. Those then kept the servers slow.

We made it visible first, with the bench's `squeeze` fault. These are the old rules on a quiet 32-core machine, one run each, with
`city --servers 16 --links internet --server-load 60 --faults ...`. The machine's cores often waited for its host's.

| fault | old rules | goal |
| --- | --- | --- |
| `squeeze:0.5:10` | normal after 13.3 s | 5 s |
| `squeeze:0.25:10` | 11.6 s | 5 s |
| `squeeze:0.25:30` | 14.3 s | 5 s |
| `squeeze:0.125:3` | 7.6 s | 5 s |
| `squeeze:0.125:10` | 20.3 s | 5 s |
| `slow` | a pause of 20.5 s | 3 s |
| `reconnect` | all back after 10.5 s | 10 s |

[The simulator](simulated-overload.md) showed the same: 147 of 600 seeds failed.

## The rules

1. **There is one measure.** A machine's *load* is the time that a round of work takes, in percent of a 20 ms step. It is that of the
   slowest of its front, its host and its disk. Heartbeats carry it. (`mesh/src/load.rs`)
2. **Timeouts stretch with the median load**, up to eight times. All of them go by one clock, so their order holds. Clients are told to bear
   longer silences. (`world/src/time.rs`, `world/src/timing.rs`)
3. **Only a server that stands out is left.** It must be overloaded, and waiting for its CPU or its disk, while most of its peers
   keep up. It judges itself, hands over its work, and rests. At most half ever rest. (`mesh/src/outlier.rs`)
4. **Work moves only to a server that has room**, and not at all until the cluster has been calm for 3 s. A mirror holds what it is
   assigned and no more. New ground and new views come in slices. (`balancer`)
5. **A late step does one step's work.** Time that was lost is not made up. (`node/src/front.rs`)
6. **A backlog costs by the object.** A writer's queued moves of one object are committed as one record, and a viewer is owed states, not a queue.
   (`region/src/merged.rs`)
7. **What gives way is fixed**: distant objects at a load of 250, new logins at 500, and the heaviest writers at 1,000. Each lifts by the same measure. (`balancer/src/overload.rs`)

**Why this should be stable.** An overload outlives its cause only if it makes work. Slowness can make work in three ways. A timeout
fires, which rule 2 prevents when the slowness is general. Work is moved, which rules 3 and 4 allow only towards a server that has room, and
at most once for each rest. Or a queue grows, which rules 5 and 6 bound by the number of objects and viewers, however long the overload lasts.
So when the CPU returns there is about one tick's work for every viewer, and one record for every moving object, to catch up on. The argument has one gap:
changes that are still in a writer's socket have to be read before they can be merged, and that backlog does grow with time.

**Deleted:** the time spent under strain and its three marks, a gateway's separate measure of slowness, the ladder of a mirror's arrears,
the cut of every budget to 40 kB/s, and, with [sessions and views](sessions-and-views.md), trust in other servers and the rule that every server takes an untrusted region.

**The counts.** Of the eight tests for overload, two remain: the load, and one for a crowd whose first sets take the network from its
region's log, which shows in no step. We have no like-for-like count of control loops, since the review's list of 46 wasn't published; the seven
rules above are all that react to load. Constants did not fall. `grep -c 'const [A-Z_]*:'` over the server's crates gave 307 at 50ae1f8 and 428 afterwards,
with the caps and the new features. Those that depend on each other are now in `world/src/timing.rs` and `limits.rs`, and the build fails if their order is broken.

## Rivals

**Merged moves, against a record for each move** (07dd718 against its parent). `city --side 4 --servers 4 --server-load 60 --faults squeeze:0.125:20`,
on virtual machines of 8 cores:

| design | memory, against the usual | normal again after |
| --- | --- | --- |
| a record for each move | 1.81 to 2.04 times | about 10 s |
| **merged** | 1.08 to 1.18 times | 0.4, 0.7 and 3.8 s |

Near objects still paused for 6.6 to 15 s at that depth, against a goal of 5. That is the gap in the argument above.

**Not built:** a connection of its own for heartbeats and votes, and merging a feed for a mirror that is behind. With timeouts stretched, no run
lost a server to a snapshot in front of its heartbeat. A feed carries merged moves already.

## Wrong guesses

- We first took any server that was overloaded while its peers weren't for a sick one. A rush of logins then ejected a healthy server, and
  the rush moved on to the next. Hence the test for waiting rather than working.
- The front first made that judgement. It is the slowest part of a slow server, so the verdict came too late. The host makes it now.
- Confirming a verdict after a fixed time raced with the peers' heartbeats, which are late too in a general squeeze. Now heartbeats are counted.
- Cutting budgets, and going through a set more slowly, were meant to spare near objects. Both paused them.
- Borrowing threads to write frames helps a server with much to do. On a starved one it took the CPU from the host.
- Servers invited helpers just after a squeeze, by measures that hadn't come down yet. The snapshots started the next overload.
- Among 64 servers, 13 found themselves slow while all were starting, and 2 more by being the last to come out of a squeeze. Moving their work took the recovery to 12 s.
  So nobody judges itself in its first 5 s, or within 3 s of a general overload.
- A server that is well again rests for 30 s, and meanwhile its standby may have too much to do (3 of 900 simulator seeds). We let it come back after an eighth
  of that if any peer was overloaded. The same three seeds failed, and a fourth did too, so that was not kept.
- The bench's own throttle signalled the servers in a fixed order, which starved the last one.
