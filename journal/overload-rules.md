# Making overload end when its cause does

## Problem

Ten seconds without CPU took from 2 s to over 20 s to recover from, and over three times the memory. There were 46 control loops
and eight tests that meant "overloaded", each added for one run that had missed. Many answered slowness with more work:
elections, snapshots, moved viewers and repeated batches. Those then kept the servers slow.

## How we knew

`meridian bench --faults squeeze` and [`simulate --overload`](simulated-overload.md) were built first, and run on the old rules.

**On real processes.** Each row is one run of `scripts/brief city --servers 16 --links internet --server-load 60 --faults PLAN`, on 32 cores, with the servers of 7f5b59c and
the throttle of 129137b. The load went on for 12 to 20 s after each squeeze. The goals are a recovery and a pause of at most 5 s, and at most 1.5 times the usual memory.

| plan | recovery | longest pause of a near object | memory, against the usual | largest mirror, before and after | views moved for no reason of their own |
| --- | --- | --- | --- | --- | --- |
| `squeeze:0.5:10` | late until the load ended, 13 s | 4.9 s | 1.38 | 73,000 to 105,000 | 1,118 |
| `squeeze:0.25:10` | 11.6 s | 8.9 s | 1.76 | 63,000 to 82,000 | 10,170 |
| `squeeze:0.25:30` | 14.3 s | 26.0 s | 2.43 | 40,000 to 111,000 | 6,657 |
| `squeeze:0.125:3` | 7.6 s | all 3 s | 1.58 | 65,000 to 88,000 | 11,574 |
| `squeeze:0.125:10` | late until the load ended, 20 s | all 10 s | 2.32 | 53,000 to 101,000 | 8,284 |

No avatar was lost, and the promises that are never broken held. With `slow:0.1:20`, the slow server's viewers were late for all 20 s. With `reconnect` the last
client was back after 10.5 s, in a run that was invalid because the bots were late. `slow-disk` moved nothing, and had 186 misses in a minute.
These ran on a virtual machine whose host was busy: its cores waited for between 17 and 330 s in all during a run or two. So `city` took 10 to 12 cores, and single misses prove little.
The thousands of moved views and the grown mirrors are the rules' own doing.

**In the simulator**, 147 of the first 600 seeds failed. In 118 somebody was late over 5 s after the trouble had ended, and in 77 a near object paused for over 5 s. In 23 the
cluster had still not come to rest 30 s after all load had stopped, with all its CPU back. Those runs also report `lost`, `diverged` or once `flicker`, but the checker needs a world at rest, so those counts mean nothing.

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

## Results

Each row is one run of `scripts/brief city --servers 16 --links internet --server-load 60 --faults PLAN` at b788949, on a quiet 32-core machine, with the load going on for 10 s after the squeeze.
That is before the rule that nobody judges itself just after starting or after an overload.

| plan | last miss, after the end | end of the trouble that began in it | longest pause of a near object | memory, against the usual | acknowledged for each core, against the usual | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `squeeze:0.5:10` | **10.0 s** | 1.0 s | 2.0 s | 1.06 | 190% | 1 `leaked` |
| `squeeze:0.5:30` | 2.2 s | 2.2 s | 2.1 s | 1.09 | 199% | none |
| `squeeze:0.25:10` | 3.6 s | 3.6 s | 4.3 s | 1.04 | 358% | none |
| `squeeze:0.25:30` | 2.7 s | 2.7 s | 4.5 s | 1.09 | 376% | none |
| `squeeze:0.125:3` | 1.7 s | 1.7 s | all 3 s | 1.02 | 346% | none |
| `squeeze:0.125:10` | **7.1 s** | 3.0 s | **7.5 s** | 1.04 | 585% | 2 `stale` |
| `squeeze:0.125:30` | **6.2 s** | 3.3 s | **22.9 s** | 1.10 | 664% | 1 `late` |

![Recovery against the depth and length of a squeeze, under the old rules and the new](recovery.svg)

The second column is `recovery_ms`. The third is `longest_pause_ms` less the squeeze's length, and leaves out misses that began over 5 s after the end. Three runs had one or two of those. `--links internet`
has such single misses with no fault too, but we did not trace these, so they count against us. No avatar was lost, no region moved, at most 83 views were displaced, and the largest mirror stayed as it was.
**At an eighth, near objects pause for too long.**

- `slow:0.1:20` had no violation. The slow server's work was being done elsewhere after **3.6 s**, against a goal of 3.
- With `reconnect`, the last client was back after 9.1 s, and memory rose 1.59 times. The run was **invalid**, since the bots were late.
- **64 servers did not fit.** `city --side 16 --scale 0.25` takes 18 cores, so at 60% the bots had 3 or 4 of the 32. `squeeze:0.25:10`, `squeeze-third:0.1:10` and `kill-domain` were all invalid, and late before
  any fault. They need `--slow-time 2`. In the last, the starved bots lost 3,171 avatars, and the checker counted 3,774 `flicker`. Freezing a worker for 44 s through a kill gives the same on a small
  scale. The leaves that we read there were of an avatar, which expires while its frozen client can't reconnect. The checker allows no expiry before a client has said that it quit, so we take these for false alarms.
  As a trial, we let it allow the expiry of avatars whose sessions had ended early. In one such run, in which 4 avatars were lost, the 5 `flicker` then fell to none. The large run's history was not kept.
  Later runs showed that [these were no false alarms](avatar-expiry.md#was-this-the-flicker-of-the-overloaded-runs).
- Not run: the 3 s squeezes at a half and a quarter.

Three more rows ran at 51fa033, on slower machines of 8 cores, with `--links internet`. None met its goal.

- `surge --servers 4 --server-cores 2 --seconds 160`, on seeds 20270168 to 20270172, was **late until the run ended** in all five, two of them invalid. Those two cores were full, and deadlines were missed,
  before the surge began, so the runs say nothing of recovery. No avatar was lost in the three whose counts we kept. Memory rose 1.47 to 1.61 times, and near objects paused for 2.4 to 6.1 s.
- `city --side 4 --servers 6 --faults slow-disk --seconds 75 --seed 20270112` was **invalid**, and late before its fault.
- `city --side 4 --servers 4 --seconds 30 --idle-seconds 60 --seed 20270111` had no violation, and displaced no view under load. But **377 views were opened in the idle minute**, where there should be none. We haven't traced them.

**In the simulator**, `simulate 1000000 --count 20000 --overload` ran on the servers of fe8953a. The goal was 20,000 seeds with none that fails to recover, and it is **missed**:
39 of these 20,000 were late over 5 s after the trouble, and in 547 more a near object paused for over 5 s (at worst 28 s). None broke a promise that is never to be broken, lost an avatar, or failed to come to rest.
We looked at the faults of the first 20 late ones. Each had one machine or a third of them slow, and none had a squeeze of all. In about half, the rest were 60% busy beforehand, as in
seeds 217, 473 and 545, where a standby had too much to do while a machine that was well again rested. In others the slow machine was left too late (6.2 s in seed 1006292), or its standby missed by a few milliseconds. Those were not traced further.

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
