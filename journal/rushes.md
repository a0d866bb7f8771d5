# Rushes to and from a crowd

## Problem

A steady concert nearly held on 24 uneven servers, but two rows in which the crowd changes size did not.

- In `crowd-sudden`, 20,000 fans teleport to the stage and later home. Two runs had 29,358 and 15,831 misses (seeds 3986590457 and 4212100176), nearly all while the fans left.
- With the fans logging in at 1,000 a second, two runs had 1,400 to 1,700 misses (seeds 3761502751 and 832352055).

Each run had only one or two bursts of misses. So we traced one burst, removed its cause, and ran again. There were five causes.

## How it was measured

Every run had these flags, on 13 cores of a shared virtual machine:

    meridian bench ROW --servers 24 --uneven --links 40 --serve-arg=--threads=4 --slow-time 5 --metrics DIR

The explained misses gave the server and the moment, and `/slow-steps` gave the thread. `perf record` ran on all the servers throughout.
Its samples were sorted by thread and by half second, and we read the functions that were far more common than usual in that thread.
The crowd's region begins on server 5, which works at half speed. Times are by the slowed clock.

## The causes

### A view that teleported away searched the mirror for all that it had left

A fan holds about 14,000 objects. Its view at home must drop each of them on evidence, and it searched the mirror up to four times for each.
That was a tenth of all the servers' time while the fans left. New views begin only in spare time, so on slow servers a line formed.

| design | |
| --- | --- |
| The old view drops the objects, and hands on a small set | Not built. The old view ends before the teleport has committed, and the teleport may yet be refused. |
| **The new view trusts the old view's news** | The held set already has each object's place. One that is out of sight by that place, and that the new mirror has not brought into view, is dropped with no search. |

The objects that do come into view are now found in the held set, by binary search, when they are the shorter list. The set is still exported and sent whole.

### A slow owner kept the region until it was too late

A leader ceded a region only once its host was 75% busy. The slow owner sat at 50% for many seconds, and crossed that line only when it also had to feed several new helpers.
So the change of owner came at the worst moment, and commits took 84 and 116 ms.

Lowering the one limit to 50% would also move a region between two fast servers, again and again, since a crowd's fast leader is three or four times as busy as its follower. The slow leader was seven or eight times as busy.
**A leader now also cedes when it is over 40% busy and five times as busy as a follower.** It doesn't hand the region back to a first choice that applies the log clearly more slowly than the other follower.

This is a second pair of limits, which we would rather not have. A direct measure of a leader's speed would replace both pairs, but only followers do work that can be compared.

### A new helper took in half of the crowd at once

A new helper is sent the region in slices, one a step. But an object that changed while it waited was told in full at once, and half of a crowd moves in every 100 ms.
So the slices paced little. A slow helper had three steps in a row of 55 to 95 ms, and its own viewers were late.

| design | |
| --- | --- |
| Count what is told at once against the next slice | Not built. The moves alone fill a slow helper's steps, and each late joiner would hold up the slices of the others. |
| The mirror sets new objects aside, and indexes them later | Not built. By the profile, the index is under half of the cost. |
| **An object that only moves goes on waiting for its slice** | The helpers are sent the plain move. One that has the object applies it, and the others ignore it, as they always have. |

Three rules keep that safe.

- An object that moves into sight of a helper's old interest is told in full at once, since that helper has viewers there.
- If any of the helpers is taking a snapshot, or has yet to get all of its old interest, it may have old copies. Then every change is told in full, as before.
- A mirror ignores a move without data if the object is an orphan, or has left that region. It may have missed a change of data meanwhile.

The owner gains too, since it encodes fewer objects in its commits. A slow helper still has single steps of 40 to 60 ms while it loads. One took 95 ms, of which most was the kernel clearing fresh pages.

### A server passed views on faster than its front could relay them

When the rush began, the slow usual server took 600 fans before its first helpers were ready. It then passed on 500 views a second. Each is relayed until its client follows, so the front was 96% busy, and frames waited 300 ms.

The budget for moves counted a view as its set's size, or 3,000 objects if that was more. Early in a rush a set has about 3,000 objects, and both the fixed cost and the cost of the set are due.
**A view now weighs the sum of the two.** The same server then passed on at most 330 views a second, and its front was at most 81% busy.

### All three replicas doubled their records at once

A region's records were one `Vec`. At 65,536 records it copied 21 MB into fresh memory, which held a host for 52 to 67 ms. Every replica does that at the same entry, so no majority was left to commit.
**The records now lie in pages of 8,192.** An ordinary region has one page.

An allocator that grows large blocks by remapping them would also have covered the mirror's tables. It needs `unsafe` code for one system, and no miss was traced to those tables, so it was not built.

## Runs

These are all the runs. All were valid, and each had a fresh seed but for the last pair. The row's own `crowd-sudden` lasts 60 s, and has 2,000 teleports a second. No row was run often enough to show a rate of failure.

| row | what it had | seed | misses | their cause |
| --- | --- | --- | --- | --- |
| `crowd-sudden` | the first two changes | 3423423860 | 8,013 | the front that passed views on, and a slow new helper |
| its rush to the stage alone, by a patched workload | the first four | 3844460302 | none | |
| `crowd-sudden` | all five | 107039536 | none | |
| `concert --seconds 22 --fan-logins-per-s 1000` | none | 2853016267 | 3,641 | the slow owner |
| the same | the first two | 1447670141 | 272 | slow new helpers |
| the same | the first four | 1801008487 | 265 | the doubling |
| the same | all five | 1170468790 | none | |
| the same | all five | 327435645 | none | |
| `concert --seconds 12` | the first two | 2351993256 | none | |
| the same | all five | 2436458144 | none | |
| `concert --seconds 18 --faults kill-crowd` | all five | 3889178828 | none; a pause of 2.6 s | |
| the same | all five | 583291002 | none; a pause of 2.5 s | |
| `crowd-sudden --seconds 24`, which is 5,000 teleports a second, with time slowed six times | none | 3386952769 | 1.39 million | nearly all on the way to the stage; 17,000 on the way home |
| `crowd-sudden --seconds 30`, which is 4,000 a second | the first two | 2734818427 | 19,423 | all on the way to the stage |
| the same | all five | 2734818427 | 38,885 | all on the way to the stage |

`city --servers 16 --seconds 12 --slow-time 2` ran once with each build, on the same seeds. The old build was 0f37235.

| more flags | seed | cores, before | after | sight lag at p99.9, before | after | misses, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 246025479 | 8.09 | 7.57 | 131 ms | 130 ms | 0 | 0 |
| `--tls --links 120 --faults hiccups` | 2671531168 | 11.19 | 10.88 | 230 ms | 222 ms | 13 | 0 |

In the simulator, 2,200 new seeds with tiny slices gave no wrong answer. Seven missed a deadline, and the same seven fail without these changes.

    simulate 102000061700000 --count 1200
    simulate 102000061800000 --count 500 --hostile
    simulate 100000061900000 --count 500 --links internet

## Wrong guesses

- **That the doubling of the records was the login row's main cause.** In the first run it took only 14 ms, and the slow owner was the cause. The doubling showed only once two other causes had gone. Fresh pages cost far more in some runs than in others.
- **That the team shrinks as the fans leave, and that this delays them.** The team kept its helpers until the fans had gone. Their first frames at home were what took the time.

## What is left

- **A rush of 4,000 fans a second still misses deadlines on its way to the stage,** for about five seconds. The slow usual server takes 700 to 1,000 fans before its helpers are ready, and its front is then full while it passes them on.
  In the one pair of runs, the last three changes made that worse: teleports took up to 1.3 s, against 0.2 s. That server also began the worse run with 1,710 viewers, against 1,420. We did not find out whether the cause is that, the slower passing on of views, or helpers that are ready later.
  A view that has had no frame could be passed on outside the budget, and a front could read its links on several threads. Neither was tried.
- **A crowd's snapshot holds a replica's log for 30 to 100 ms** every 3.6 s, and once did for 198 ms. A commit goes round one such replica, but not round two. Replicas choose their moments at random, so they sometimes meet.
  That may be the cause of the steady concert's rare bursts, but neither of our runs had one to trace. Replicas could take turns, or write the snapshot beside the log.
