# Failover in a crowd

## Problem

In `concert --servers 24 --uneven`, one region has 70,000 objects and 365,000 changes a second, and up to 24 servers mirror it. Killing its owner paused some viewers for 8.7 s, where the goal is 3 s.
A slow server won the election, and every mirror was sent a snapshot. Each snapshot had its own list of ids, its own slices and its own copy of every change. A crowd's new helpers cost the same when they were first named.

## Mirrors carry on

| design | |
| --- | --- |
| Send what has changed since each mirror's stamp | Not built. Records would need stamps, and in a concert nearly all of them change within 200 ms anyway. |
| Followers keep a few hundred milliseconds of entries unapplied | Not built. We estimate that a new owner would spend 100 ms on publishing what nearly every mirror has had. |
| **Followers keep only their last 128 kB, and all that their own election commits** | An owner publishes an entry before it tells its followers of the commit. So mirrors are seldom behind a follower's commit index. |

When a new owner commits its first entry, it tells each mirror which range of stamps it will publish again, and in which lineage. Then it applies the entries that it had left, and each mirror skips those that it has passed.
A mirror can't carry on if its stamp is outside the range, if its lineage is another, if it is in the middle of a snapshot, or if its interest has changed and didn't cover the whole region both before and after.
It then asks for a snapshot of that one region. [A planned change](carrying-on.md) is the same, with an empty range. No new owner sends a snapshot unasked, so the publisher's queue of waiting snapshots is gone.

A distant mirror, which none of the last entries reached, has an old stamp and gets a snapshot. That holds only the region's largest objects.

## New helpers share their slices

| design | |
| --- | --- |
| One whole snapshot at a stamp, which each mirror takes in by degrees | Not built. The region's changes would wait behind it, and viewers already on that server would be late. |
| No list of ids: send slices, and let mirrors ignore changes to objects that they lack | Not built. Groups that change shape between two slices, and ground that is given up, both need the list. |
| **One backfill for all the mirrors that cover the whole region** | The rules of a backfill stay as they were. Its slices and changes are encoded once, and go by [the tree](feed-tree.md). |

A mirror that joins late has every object listed again, and each leaves when the slices have passed the end of its own list. A slice is sent when all have room for it. One that keeps the others waiting for 200 ms goes on alone.

    cargo run --release -p meridian-feed --example new_helpers

That brings 16 helpers up to date beside 6 that already are. A step is 20 ms. The owner's time includes the step's changes and the encoding of its packets, but no socket.
These are two runs of each on a busy machine. The second design also had cheaper changes, which saved 2 ms a step.

| helpers that subscribe in a step | changes in a step | a backfill each: steps; the owner's longest | shared: steps; the owner's longest |
| --- | --- | --- | --- |
| 16 | 7,300 | 14; 125 to 132 ms | 10; 12 to 18 ms |
| 1 | 7,300 | 24; 43 to 48 ms | 25; 16 to 24 ms |
| 16 | none | 30; 86 to 119 ms | 16; 8 to 11 ms |
| 1 | none | 37; 32 to 36 ms | 31; 7 to 10 ms |

With one helper a step, the last subscribes in the sixteenth. The goal of 10 ms is missed in a step that both lists the objects and tells that step's changes in full.

## Who leads

- **The faster follower stands first.** Each follower of a busy region times its batches of entries, and its heartbeats give that pace. A follower that is over 1.2 times slower than the other defers, and no region is ceded to it.
  A slow follower whose log is longer still wins, and then cedes the region about a second later.
- **The leader alone decides where a busy region goes.** Before, the map's first choice said in its heartbeats whom it had ceded a region to, and forgot that when it restarted. Now any leader that is too busy cedes.
  A leader keeps a region from a first choice that would be the busier for it. A region that was ceded stays for 30 s.
- **A follower takes its Raft snapshot a part at a time,** 8,192 records in each tick. Taken at once, it seems to have held a slow follower's host for 89 ms, and that thread also carries its own clients' changes.
- A server that has just returned passes on other servers' feeds only if no other can.

## An owner's snapshot

At first only a follower took its snapshot in parts, and it applied no entries meanwhile. An owner can't stop applying them, so it took its snapshot at once, and the crowd's commits waited.

Now both take it in parts while the region goes on changing. A record is encoded when its turn comes or just before it first changes, whichever is sooner. So the snapshot has every record as it was at the start.
On the 24 uneven servers, with 1,000 logins a second and seed 3761502751, missed deadlines fell from 5,622 to 1,415. That is one run of each. The runs below came before this change.

## Runs

    meridian bench concert --servers 24 --seconds 18 --uneven --links 40 --slow-time 3 --serve-arg=--threads=4 --faults kill-crowd

These are all the runs, each on a different commit, while the balancer was changing too. They shared their machine with builds, and the two invalid ones were starved by those.

| what it had | seed | valid | violations | worst pause | who won the election |
| --- | --- | --- | --- | --- | --- |
| carrying on | 3155771638 | no | 4.4 million | 14.8 s | the fast follower |
| and shared slices, with the idler follower standing first | 4074638458 | yes | 12 after the first kill, and 163,000 before it | 5.0 s | the slow follower |
| and snapshots in parts | 2457279988 | yes | none | 4.5 s | the slow follower |
| and the faster follower standing first | 920538153 | no | 3.7 million | 6.8 s | the fast follower |
| all of it | 3506536484 | yes | none | 3.3 s | the fast follower |

Of the 23 mirrors that outlived the owner, at most one was sent a snapshot in any run.

**The goal of 3 s is missed.** In the last run the owner's failure caused 2.5 s of trouble and the helper's 0.9 s. The 3.3 s are one state that was 2 ms overdue, which was not traced.
A far object may be 2 s old, and has its turn every 1.65 s. So a change that is held up for over 350 ms is overdue two seconds later, and the 3 s leave only one for the failover itself.

In the simulator, 5,400 seeds on the final commit gave no wrong answer, nor did 500 with `--overload`, and 21,300 on earlier commits. They include forced recoveries, groups, events and tiny slices.
About as many missed a deadline as before.

    simulate 104700000 --count 1500
    simulate 102000004700000 --count 1500
    simulate 102000004800000 --count 800 --links internet
    simulate 4700000 --count 800 --hostile
    simulate 102000004900000 --count 800 --hostile

## Wrong guesses

- **That a mirror's interest seldom changes during a failover.** A server's failure makes others take on its land, at the very time of the election. So a mirror now carries on if both interests cover the region.
- **That the idler follower is the faster.** Once the leader is dead, no follower has work, and all look idle by the time of the election. The choice is now made while the leader still speaks.
  Even then the slow follower won, since the fast one also led a region of its own and was just as busy.
- **That a leader does under twice a follower's work.** With 22 mirrors it can do more, and a fast leader ceded the region to an equally fast follower. The rest of 30 s keeps that from going round in circles.
- At first a new owner published all its unapplied entries again, which in a quiet region can be 20 s of them. It now publishes only the last second's.

## What is left

- A killed process's links close at once, yet its followers wait out the whole election timeout.

## Probes under random faults

`replication/src/tests/probes.rs` has every leader probe without a pause, among false alarms, late echoes, congested links, seats and the usual faults. A leader that confirms a probe must have all that was committed before it drew that. None failed to.

But 2 seeds of 1,000 never healed. A leader was dropping one of three voters when the other restarted. It could commit nothing, and should have stepped down. But on a congested link the leaving voter's signs of life still counted as a majority, though its other answers didn't. Now none do.
