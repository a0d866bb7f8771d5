# D2. Roots that attach to each other passed on the way

State: partly fixed.

**How it showed.** When roots in different regions were attached to each other in a ring, the answers often took over 250 ms on an idle cluster.

**Cause.** Each group is sent to its parent's region, so they all pass each other and go back. Only the toss of a coin broke the tie.

**Fix.** An order breaks it now. In any ring, some group is sent to a region with a higher number, and some to one with a lower. After a visit in vain the first kind waits, and longer each time (`Track::gives_way`).
For that, a region's answer now says which region gave it. The gateway had taken it for the region that it asked, which is wrong for a request that was passed on.

**Failed attempt.** At first the child with the lower id waited, and it stopped waiting if its parent seemed to be in its own region. With the wrong region, two groups then passed each other for ever. Ids are also the wrong order, since a parent need not be a root.

**Test.** `roots_that_are_attached_to_each_other_in_a_ring_are_answered_in_time`, in `proof/simulator/src/simulation/stories/attachments.rs`.

## A parent that keeps moving

**How it shows.** In 16 hostile seeds, a deadline was missed with no fault near. We traced the slowest attachment before each miss. Twelve had gone to the parent's region and found the parent gone, most of them twice or more, and took up to 270 ms.
Nearly all were of objects that already hung from something. The other four misses had no slow attachment of that kind, and are not explained.

**Cause.** A root follows its parent from region to region. An attached object takes its whole group along, which [must not be led into a stopped region](bug-h9-bus-frozen-by-stopped-region.md), so it goes back and its gateway looks again. That takes about 40 ms for each try.
The wait that breaks rings made it worse, since it followed every miss.

**What was fixed.** A change now waits only if its parent is found in the very region where it was just missed, as in a ring. Of the 16 seeds, 3 still failed, though any change alters what a seed does. In 120 new hostile seeds, attachments that took 160 to 500 ms fell from 356 to 343 of 22,700, and those include the waits of faults.

**What is open.** An attached object can chase a parent for as long as that changes regions every few dozen milliseconds. In 40 runs with a parent that did so every 20 ms for a second, it took 0.5 to 1.1 s. A root took 120 to 420 ms.
`an_attached_object_catches_a_new_parent_that_keeps_changing_regions_in_time`, beside the test of rings, is expected to fail.

## The changes that seemed to take seconds

**How it showed.** In `meridian bench churn --scale 0.3 --servers 4 --seconds 12 --seed 52`, with no fault, a change to object 21703 was said to be committed after 3.0 s. Runs with seeds 34 and 29 had like cases.

**Cause.** It was the checker's mistake. The record of a run shows that every change to that object was answered within 110 ms. The object was attached to 21700 just as that was deleted and created again, and it came off at the parent's *next* deletion.
No writer asks for the version that an orphan takes, so the checker dates it by its parent's deletion. Where two deletions were possible by their times, it took the earlier, and so held the servers to a deadline that had not begun.

**Fix.** Of several such deletions, the checker takes the first that would have left the orphan with the pose that it really had (`may_have_orphaned`, in `proof/checker/src/truth/groups/steps.rs`). The deadline from that deletion is as strict as before.

**Test.** `an_orphan_is_due_when_the_life_of_its_parent_ends_that_it_hung_from`, in `proof/checker/tests/promises/groups.rs`. It also shows that an orphan which really is late is still reported.

**On real processes.** We recorded one run of each command, and judged it with both checkers. With seed 52 only the old one named object 21703. In `churn --scale 0.15 --servers 8 --faults kill-domain --links 40 --seed 34`, only the old one
reported 46 stale states of an orphan, and in `--servers 6 --faults blackout --links 80 --seed 29`, five misses. Both runs also had misses by the new checker. The machine was very busy, and the worst were put down to stalls and a slow disk, or were under 20 ms.
Objects 10841 and 10826, which were late in the first reports of seed 34, were not among the worst, and we haven't traced those two reports themselves.
