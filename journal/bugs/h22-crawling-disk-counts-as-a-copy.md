# H22. A server whose disk crawled still counted as a copy

State: partly fixed. [The last section](#a-dozen-fsyncs-and-more-become-three) has what is left. Those before it tell of earlier attempts.

## A disk that takes 8 s over a write

**How it showed.** Each fsync of one server took 8 s. The server called itself slow, but kept all its votes. When another server crashed 80 s later, 6 of 16 regions stopped, and 3 were still stopped after 85 s.

**Cause.** [A disk counted as hung](h12-failing-disk-counts-as-copy.md) only once a single write had taken 10 s.

**Fix.** The time of writes that take 2 s or more now adds up, to at most 15 s, and all other time is taken off again. A write counts from when the host hands it over, so a thread that sticks between two writes is noticed too. A large write has a second more for each 20 MB (`server/src/disk_delay.rs`). At 10 s the server stops giving its health, and is declared lost as one with a hung disk is.
Our first fix forgave a disk that had been idle for a while. But a lost server's disk is always idle, so it came back and was given copies again. Now the disk's thread makes a small write each second until nothing is left. Our second fix started afresh at any quick write, and so missed a disk on which only every other fsync took 8 s.

A candidate also used to stand again while the others were still saving their votes, which made those votes void. It now waits for as long as every voter that answers is saving its term (`replication/src/replica/election.rs`).

**Tests.** `slow_writes_add_up_even_with_quick_ones_between_and_wear_off_with_time`, beside the fix, and `an_election_waits_for_a_vote_that_is_being_saved_and_does_not_begin_again`, in `replication/src/tests/stories.rs`.

## A disk that takes 1.5 s

**How it showed.** Such a disk is too quick to be declared lost, and a lower threshold would also condemn sound disks on machines that are short of CPU. So it kept its votes.
When another server then failed, their common regions missed every deadline until that one was back. This plan, with `meridian bench city --scale 0.1 --side 4 --servers 5 --seconds 50 --seed 1`, had a pause of 28.9 s:

```toml
steps = [
    { at_s = 2, do = "slow-disk", to = [1], operations_per_s = 2, for_s = 40 },
    { at_s = 14, do = "kill", to = [2], for_s = 20 },
]
```

**Fix.** The server isn't declared lost. Its copies move to healthy servers by the usual change of voters, while the region's other two servers can still commit without it (`host/src/stand_ins.rs`).
A server asks for that when all of these hold (`host/src/disk_watch.rs`):

- It has found itself slow, which at most half of the servers ever do. It stays so for 30 s after it was last behind, and for twice as long after each relapse.
- Its writes have taken 100 ms or more for 3 s. They are timed in the host's own ticks, so a machine that is paused or short of CPU doesn't blame its disk.
- Most of the other servers' writes take a quarter as long or less. Heartbeats carry that time.

While any disk is slow, each disk that has been idle for a second is given an empty write. So an idle server can't pass for a quick one when all disks are slow, and a crawling disk can't pass for a cured one once its copies have gone.

The copies come back 5 s before the rest of the server's work. At first both came together, and in the seed `7300262 --overload` the server was then found slow again, for want of CPU.

The plan above now pauses for 0.8 s, and breaks no promise.

**Tests.** The stories in `proof/simulator/src/simulation/stories/slow_disks.rs` fail without the fix. They crash a server beside one slow disk and beside two, slow all the disks, and watch the copies come back. The rules have their own tests, beside them.

**Cost.** The links' format rises to 16. A disk that is slow for only a few seconds has all its copies moved away and back. While they are away, the other servers keep more copies, and the coordinator doesn't balance the load.
A change may wait for an empty write, but only while some disk is slow.

## What stays

- **There may be no server to take a copy**, as in a cluster of three. If another server then fails, every change needs the slow disk, since it must be on two. No deadline can be kept then. The region also stands still for the vote, the new leader's first entry and the first change.
  Each of those may wait for the write that is under way and then for its own. That took 7 to 12 s in 24 simulated runs, and the election alone took 12 s in a run on real processes.
  Only the vote's write might be saved, and we left it: no leader may write in a term that a majority hasn't saved, or a recovery could use that term again.
- **The copies need time to move.** That is about 4 s from when one disk turns slow. When two disks of one region turn slow at once, the move needs their help, and took 18 and 25 s in two runs on real processes. A crash in that time is as bad as before.

We tried to shorten the election. A follower stood while its writes were under way, and asked for votes before its term was saved. These are the pauses after the leader's crash, over 200 seeds of replication's test cluster, with writes of 0.75 to 1.5 s:

| slow disks | median, before and after | longest | runs over 5 s |
| --- | --- | --- | --- |
| the first follower's | 5.9 s, 5.8 s | 8.5 s, 8.1 s | 167, 168 |
| the second follower's | 5.6 s, 5.6 s | 8.0 s, 8.0 s | 154, 154 |
| both | 7.2 s, 6.4 s | 12.1 s, 10.0 s | 200, 200 |

It brought no more runs within 5 s, and split more votes, so we took it out. Four writes in a row remain, which is up to 6 s. To commit without the slow disk would leave an acknowledged change on one machine.

Nothing is lost in either case. `a_region_goes_on_within_5_s_of_a_crash_that_leaves_two_disks_of_a_second_and_a_half`, in `replication/src/tests/stories.rs`, has no host to move the copies, and was expected to fail.

## Votes that don't wait for the disk: taken out again

f3d6384e and 5f52fae6 let a replica with a crawling disk vote and lead before it had saved. In replication's own cluster, pauses of over 5 s fell from 335 of 600 runs to 1.
On real processes a tester found next to no gain. With fsyncs of 0.7, 1, 1.5 and 1.8 s and a kill, the pauses were 4.7, 8.7, 11.3 and 13.9 s before, and 6.0, 8.7, 9.8 and 13.9 s after. Why is not traced.
It also let a follower name a commit that it had not saved, which a drain might have taken for saved. So we took it out.

## Where the time goes, by the code

Those pauses are about seven fsyncs each. The code has as many in a row, though we have not timed them one by one:

| fsyncs | for |
| --- | --- |
| up to 2 | the write that is under way, and the one that has gathered behind it |
| 1 or 2 | the candidate's term, and then the vote |
| 1 | the leader's `Opening`, before which the host is not told that it owns the region |
| 1 | the owner's `TakeOver`, before which the region is not open |
| 1 or 2 | the first change, behind whatever is being written |

Unsaved votes touch none of the last three rows. With many regions, each of those also waits for another region's write.
To commit all three together, a host would have to propose, and gateways to send, before the last owner's entries are known to be committed. That has not been tried. It would still leave three fsyncs, which is over 5 s at 1.8 s each.

## A dozen fsyncs and more become three

The model-run check `journal` of 0.3.0 listed pauses of up to 38 s. We timed them on real processes, with the bench's preloaded library and the servers' debug logs.

**Cause.** The table above was right about the steps, and wrong about their price. They came 3 to 4.5 s apart on a disk of 1.5 s.

| cause | fix |
| --- | --- |
| The tally made two fsyncs a second, and the folder's generation one. They took two thirds of the disk, so a write cost three fsyncs, and the server could count as hung. The simulator has no such chores, which is likely why the earlier fix gained only there. | A chore waits for 40 times as long as the log's writes take, and a minute at most (`files/src/precedence.rs`). |
| A write began the moment that the last had ended. All that followed from the last just missed it, so each step took two. | After two writes of 250 ms, the next gathers for 80 ms (`host/src/disk_watch.rs`). |
| The term and the vote each took a write. | Beside such writes they go unsaved, as in f3d6384e (`replica/unsaved_votes.rs`). This time the term is still written, and a refusal names only a commit that is saved. |
| `Opening` and `TakeOver` each took a write. | They share one (`host/src/host/heirs.rs`). |
| Two slow disks were *relieved* like servers that lack CPU. That refused proposals for 10 s, and made elections six times as patient. | A server that only waits for its disk gets no relief. |
| After 1.5 s a gateway searched for the object, which took two more commits on the slow disk. | It waits for two of those writes longer, and 4 s at most. |

No entry counts before it is saved, as before.

**Result.** A service moves one object in each of 16 regions ten times a second. This is the longest that a viewer sees one stand still, in one run each on a busy machine. A run ends 22 s after the kill, so a figure with ≥ was cut off.

| servers | slow disks | fsync | kill after | before | all but the search | all |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 0.4 s | 10 s | 7.7 s | 1.2 s | 1.2 s |
| 3 | 1 | 1.5 s | 12 s, 12.8 s | ≥ 22 s, ≥ 22 s | 6.9 s | 3.8 s, 4.5 s |
| 3 | 2 | 1.5 s | 12 s | ≥ 27 s | 5.0 s | 4.6 s |
| 5 | 1 | 1.5 s | 1 s | 13.5 s | 3.2 s | 2.1 s |
| 5 | 2 | 1.5 s | 16 s | ≥ 38 s | 4.7 s | 4.7 s |
| 5 | 2 | 1.5 s | 4 s | ≥ 26 s | 7.9 s | 9.4 s |

Without relief, the simulated story of two disks that turn slow pauses for up to 2.6 s, and with it for 5.1. The other fixes were not measured one by one. Among three servers, with the crash past, each region's updates came 1.5 to 1.6 s apart. That is one fsync, and the floor: a change must be on two disks, and there are no others.

**Tests.** `three_servers_go_on_within_5_s_of_a_crash_beside_slow_disks` and replication's story above were expected to fail, and pass. The chores, the gathering and the search each have a test beside them. Replication's random faults now include unsaved votes and early entries.

**Cost.** On a slow disk the tally and the generation lag by up to a minute. After a power cut, damage to that much of the log may pass for a torn write. An only copy still syncs its tally with each write. A snapshot of the folder takes as long to count as an old one.
A long write starts 80 ms later. While any disk in reach has long writes, the search for an object that has left an ownerless region begins up to 2.5 s later.

**Left.**

- A failover takes the write that is under way and two more, so it passes 5 s from about 1.5 s each. A chore that falls into it adds one. Gateways would have to send to an owner that isn't open yet, to save another.
- In the last row, a slow owner hands over to the region's only sound server, which then dies, so two failovers come in a row. The owner might keep the region until a sound majority exists. We didn't try that, since a slow server also refuses new mirrors.
- Among three servers, a change that waits for two writes of 60 ms and a viewer's tick can miss its deadline.
- The outside checker's whole game, on three servers with a disk of 0.4 s and a server down for 10 s, gains little. Side by side on a full machine, a set paused for 12.6 s before, and for 9.7 and 11.1 s after, with no wrong answer. One more run after had 13.5 s, and one before 10.8.
  We suspect attachments and handoffs, which take several commits in a row, and have not traced it. On five servers the same plan pauses for 0.6 s.

**A tester of that fix** started a copy of a lone server's folder that was 12 s old, on a disk of 250 ms, and it passed for the true one. In a world with fewer than three copies the generation is now raised every second, as before. That has no test of its own.
