# H22. A server whose disk crawled still counted as a copy

State: partly fixed. It is fixed wherever another server can take the copies in time. Otherwise changes stay late, which can't be helped, and a crash can still pause a region for over 5 s.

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

## An election beside such a disk

Where no server can take the copies, the slow disk must help to elect the next leader. That took four writes in a row: the one under way, the vote, the new leader's first entry, and the first change.

**A first attempt failed.** A follower stood while its writes were under way, and asked for votes before its term was saved. The vote's write remained, so over 200 seeds the median pause with one slow disk went from 5.9 s to 5.8 s.

**Fix.** A replica whose write has taken an election timeout saves neither its vote nor its term (`replication/src/replica/unsaved_votes.rs`). No vote outlives its process, so none needs a disk.
A term must not be used again by a restart, but that leaps at least 1,000 terms past every log, and a replica goes only 10 past its last saved entry. Such a leader's unsaved entries count towards no commit.
The first change doesn't wait behind a snapshot either.

These are the pauses after the leader's crash, over 200 seeds of replication's test cluster, with writes of 0.75 to 1.5 s and a log of 1 MiB:

| slow disks | median, before and after | longest | runs over 5 s |
| --- | --- | --- | --- |
| the first follower's | 4.8 s, 3.6 s | 6.4 s, 5.1 s | 77, 1 |
| the second follower's | 4.7 s, 3.5 s | 6.3 s, 4.8 s | 61, 0 |
| both | 6.1 s, 3.9 s | 8.2 s, 4.9 s | 197, 0 |

That was measured while a replica that was saving a snapshot still waited for its disk. With that cluster's usual log of 2 kB, one slow disk then gained nothing, so it no longer waits.

**Tests.** `a_region_goes_on_within_5_s_of_a_crash_that_leaves_two_disks_of_a_second_and_a_half`, in `replication/src/tests/stories.rs`, was expected to fail, and passes.

## What stays

- **Every change needs the slow disk**, once another server has failed and none can take a copy. It must be on two disks, and there are only two. So it waits for the write under way and then for its own, and no deadline can be kept.
  To commit without that disk would leave an acknowledged change on one machine.
- **If both remaining disks are slow**, whole servers still pause for 4 to 10 s, where it was 4 to 8 s, in eight simulated runs. Most of the cluster is slow then, so its timeouts are stretched, and so is the time that a write must take to count as crawling.
  One slow disk of up to 1.8 s gave 1.9 to 4.6 s, where it was 3.7 to 5.3 s, but a later build passed 5 s again: three or four writes in a row remain.
  `three_servers_go_on_within_5_s_of_a_crash_beside_slow_disks`, in the simulator's `slow_disks.rs`, is expected to fail.
- **The copies need time to move.** That is about 4 s from when one disk turns slow. When two disks of one region turn slow at once, the move needs their help, and took 18 and 25 s in two runs on real processes.

Nothing is lost in any of these cases.
