# H32. A burst of detachments stalls servers

**State:** fixed, but for bursts of small updates of large objects and groups.

**Found by** a model tester of load, on real processes.

**How it showed.** Two services took 170 buildings of 384 objects apart. A third waited for 9 to 12 s, in other regions too.

**Cause.** Any change to a child walks its whole group, but only attachments were counted. Three more places went by bytes alone: pursuits, the commands that a new owner inherits, which made one entry, and the entries that a follower leaves unapplied, which it applies in one turn when it takes over.

**Fix.** Each change but a plain move or a loose creation counts as a walk through a group, and an attachment as four. A batch or an entry is full at 128 walks, and a gateway's window at 2,048. Light writers have twice that window. Inherited commands are cut into entries like any others, and a follower leaves about 1,000 walks unapplied.

**Test.** `changes_that_may_walk_a_group_go_in_small_batches_and_hold_no_other_writer_up` in `gateway`, the second test of `host/src/drafts.rs`, and `a_follower_leaves_few_deletions_for_the_moment_when_it_takes_over`.

**Cost.** One gateway sends one owner at most 2,048 such changes for each round trip of a commit, even if their objects are loose. Owners and followers decode each command once more, but for plain moves. We measured neither.

**Rejected on paper.** A region could stop serving once an entry has used up its effort. But owners and followers count effort differently, and would stop at different requests.

**What is left.** The longest wait is now under 1 s. But regions still changed owner 8 times during the burst, with four servers on three cores of a crowded machine, and 9 times during 30,000 creations under parents. We did not find out whether those were elections, or hand-overs from a busy host.

**What a tester broke.** At first every change but a plain move took a walk. Then 16,000 objects that moved with 8 bytes of data fell up to 8 s behind. Events, and updates that alter no group, take none now. So nothing bounds a burst of one-byte updates of large objects, which once paused a region for 6 s.

A second tester moved 16,000 children by their offsets, ten times a second. They fell 5 to 10 s behind, where 0.2.0 kept up. So offsets take no walk either, and a burst of them in large groups is as unbounded as it was in 0.2.0. A gateway can't tell the two loads apart: the cost has to come from the region, which knows the groups.

Updates under a term of control still take a walk, and may fall behind in the same way. Nobody has shown that. When we freed them too, `263007671 --hostile --links internet` had a rider's state 0.9 ms late, so we undid it. We did not trace that miss, and its cause may well remain.
