# D2. Roots that attach to each other passed on the way

State: partly fixed.

**How it showed.** When roots in different regions were attached to each other in a ring, the answers often took over 250 ms on an idle cluster.

**Cause.** Each group is sent to its parent's region, so they all pass each other and go back. Only the toss of a coin broke the tie.

**Fix.** An order breaks it now. In any ring, some group is sent to a region with a higher number, and some to one with a lower. After a visit in vain the first kind waits, and longer each time (`Track::find_parent`).
For that, a region's answer now says which region gave it. The gateway had taken it for the region that it asked, which is wrong for a request that was passed on.

**Failed attempt.** At first the child with the lower id waited, and it stopped waiting if its parent seemed to be in its own region. With the wrong region, two groups then passed each other for ever. Ids are also the wrong order, since a parent need not be a root.

**Test.** `roots_that_are_attached_to_each_other_in_a_ring_are_answered_in_time`, in `proof/simulator/src/simulation/stories/attachments.rs`.

## A parent that keeps moving

**How it showed.** An attached object could chase a new parent for as long as that changed regions every few dozen milliseconds. With a parent that did so every 20 ms for a second, it took 0.5 to 1.1 s, and a root took 120 to 420 ms.
In an overload a parent that crossed a border every 100 ms was never caught, and its child stood still for 13 to 18 s.

**Cause.** A child takes two commits to get to the region in which its parent was found. Nothing kept the parent there meanwhile. An attached object couldn't even follow it from there, since it took its whole group along.

**Fix.** An attached object now [travels without its group](h9-bus-frozen-by-stopped-region.md), and follows a parent as a root does if its gateway knows of no stopped region.
After a visit in vain, the gateway's next search also *summons* the parent (`region/src/hold.rs`). Moves that would take the parent's group out of its region then wait until the child has come.
They wait no longer than the gateway has asked: six of its round trips to a region, at least 100 ms, more after each further miss, and at most 3 s. A player can ask for only 120 ms, since the group may be somebody else's.

A summons ends if the parent is deleted. At first it didn't, and held up the next creation of that id (`nor_does_it_hold_up_a_new_life_of_its_id`, in `region/tests/excursions.rs`).
It also ends if anything in the group leaves its parent. The summons is kept on the root, so a parent that got off used to leave its old root waiting for the whole time. In `34 --tumble` that held a plain move up for 200 ms.

The wait that breaks rings applies only if the parent is found in the very region where it was just missed.

**Test.** `an_attached_object_catches_a_new_parent_that_keeps_changing_regions_in_time`, beside the test of rings. In its 40 runs the slowest answer of any takes 100 to 182 ms.

**Cost.** A parent that has been missed may cross its next border two or three commits late.

**What is open.** One visit in vain and one more take about 100 ms. A writer with a round trip of 120 ms hasn't always that much to spare, so it can be up to 30 ms late if the parent leaves its region or is deleted just as the child sets out.
`so_does_one_whose_writer_is_far_away` is expected to fail, and [several seeds](t1-failing-seeds-were-swapped.md#why-seeds-were-late) have shown it.
In `2000022004750 --links internet`, a player 120 ms away boards a parent that crosses a border twice in the 88 ms from the change's arrival to its commit. The player's next events are then up to 12 ms late.
A parent that keeps changing regions by being attached to things is held only half of the time, as below. In an overload a player's 120 ms may be too short.

**Failed attempts.** We built four ways of summoning the parent at the first try. In each of 200 runs, a writer 120 ms away hung cargo on a drone that changed regions every 20 ms.

| when the parent is summoned | runs that missed a deadline |
| --- | --- |
| after a visit in vain, as now | 53 |
| whenever it is found, without waiting for that commit | 43 |
| if the search catches it between two regions | 33 |
| if the search has followed any pointer to it | 3 |
| always | 3 |

None ends the bug, and none helps if the parent is deleted just then, which was late in up to 2 of 200 runs. The last adds a commit to every attachment across regions. And with the last two, a stranger could keep a vehicle from ever crossing a border,
by asking again and again for an attachment that is refused before it sets out. So we took them all out. A parent that crossed a border just once, at about that moment, made none of 200 runs late in any version.

## A parent that has just been deleted

**How it showed.** In `2000022003401 --links internet`, a player 120 ms away boarded a parent that was deleted as the change arrived. The event behind that change was 24 ms late.

**Cause.** The visitor followed the parent to its home, which knew that it was deleted, and then went back with no answer. The gateway asked that same home where the parent was, and sent the change a third time to have it refused.

**Fix.** A region that has the deleted parent's record refuses the visitor as `UNKNOWN_PARENT` on the spot. That is the very evidence that the gateway's search would bring, and it saves two commits.

**A first version was wrong.** It also refused where the home had no record and no pointer. In the entry that ends a census, that is true for a moment of a parent that is about to be restored. `7201269` and `7201294 --rules --economy` showed it.

**Test.** `a_visitor_is_refused_on_the_spot_by_the_home_of_a_parent_that_has_been_deleted`, in `region/tests/excursions.rs`, and the seed.

## A parent that is itself being attached

**How it showed.** `400030935 --tumble` was `stale` in 0.2.0, and then came to miss `late` and `leaked` too. Six objects are hung on each other 30 times in 80 ms. One attachment made four visits in vain, and took 253 ms.
It was no regression: of the 4,000 seeds from 400030000, nine missed a deadline in 0.2.0, and eight afterwards. Two commits a few milliseconds apart had changed places.

**Cause.** A summons held back a group's moves, but not its own visits. So the parent left for a parent of its own just as its child set out.

**Fix.** A summoned group puts off a visit to a region with a higher number (`awaits_a_visitor`, in `region/src/hold.rs`). Any ring has a visit to a lower one, so no ring waits for itself.

**Test.** `nor_does_its_group_go_to_a_parent_of_its_own_unless_that_is_in_a_lower_region`, in `region/tests/excursions.rs`.

**Options.** Each ran the 884 calm seeds, among the 7,000 from 400030000, in which some answer had taken over 70 ms.

| rule | seeds that miss a deadline | slowest answer, in ms |
| --- | --- | --- |
| as before | 12 | 377 |
| only a root's visit waits | 6 | 303 |
| **any member's visit waits** | 6 | 284 |
| and no gateway gives way | 5 | 427 |
| or gives way only after a second visit in vain | 4 | 704 |
| any member's visit waits, and a service summons at its first search | 7 | 263 |

**Cost.** An attachment of a summoned group may wait for two or three commits.

**What is open.** None of these rules passed that seed, which has passed only since viewers have had [time to spare](d30-no-time-to-spare.md). One of its objects has a [queue](queue-of-attachments.md) of nine attachments, and each parent may still leave once or twice.

## Summonses with ranks

This replaces the wait that broke rings, and the rules above about which visits a summons holds back.

**Found by** a model-run check of 0.3.0, and by `400000635 --hostile --links internet` and `400030935 --tumble`, which had come to fail. We traced each hop of the slowest change in a dozen late seeds.

| where the time went | fix |
| --- | --- |
| A child was deleted after it had summoned its parent, which then waited out the whole 200 ms. That was 400000635. | The gateway ends a summons if the change is refused before it sets out. |
| A summoned parent still left for any region with a lower number, or once any other child had come. Meanwhile gateways gave way, for two commits each time. | A summons has a rank, which is its length, and so grows with each miss. It holds back every visit of a lower rank, and only its own child ends it (`region/src/summons.rs`). No gateway gives way. |
| It was kept on the root, so it held back members that left the parent behind, and was lost if the group changed. | It is kept on the parent, and holds back just what would carry that off. |
| A visitor went back if its parent had left from its home, which cost four commits more. | It follows any pointer while all regions run. |
| An attachment that waited behind others kept the lead that it had had when it was first sent. | It takes the mirror's newest word each time. |
| A summons took a commit to learn that the parent had gone on. | It follows the pointer at once, as a pursuit's later hops do. |
| A login's view that had missed its avatar waited 100 ms, though the answer that gave the place came at once. That was 780801094. | That answer ends the pause. |

**Options.** Each ran 351 seeds: the 20 that had been reported, and the 331 calm ones among the 24,000 from `962010000 --tumble` in which some answer took 115 ms or more.
They were picked for being slow, so any change at all improves them by some 4 ms and 5 failures.

| rule | seeds that miss a deadline | answers of over 180 ms | the mean of the slowest answers, in ms |
| --- | --- | --- | --- |
| as before | 25 | 51 | 151 |
| only: follow a home's pointer | 11 | 36 | 139 |
| only: a summons follows pointers at once | 15 | 36 | 142 |
| only: no gateway gives way | 17 | 38 | 143 |
| only: the mirror's newest word | 16 | 37 | 147 |
| only: end a summons | 18 | 41 | 150 |
| about those, but gateways still give way | 11 | 36 | 134 |
| and ranks | 6 | 28 | 131 |
| **and no gateway gives way** | 9 | 19 | 131 |
| and look for the next attachment's parent during each visit | 5 | 22 | 128 |
| or take a parent that is on its way as found | 11 | 22 | 129 |
| or set out without waiting for the summons | 32 | 54 | 146 |

The last three rows all take a parent that is on its way as found. Looking ahead needs another state in each track, for a gain within the noise. Two more hops for a visitor gained nothing.

**Tests.** Those of summonses in `region/tests/excursions.rs`, and `gateway/src/tests/pursuits.rs`. The story of a distant writer and a drone, which was expected to fail, now passes.

**Cost.** One byte in a logged change that is no plain move. A move across a border looks at each member of its group once more. A visit with no summons of its own now waits for one in any direction.

**What is open.** `780301066`, `941020108`, `950111172` and `950163159 --tumble` are still up to 50 ms late. In each, up to six objects are hung on each other in a burst. Their commits take 8 to 10 ms, no hop waits for a step or a timer,
and the slowest change is the last of 20 to 25 commits in a row. Of those, 5 to 10 are its own [queue](queue-of-attachments.md), and the rest are visits in vain, and waits for others' visits.

## The changes that seemed to take seconds

**How it showed.** In `meridian bench churn --scale 0.3 --servers 4 --seconds 12 --seed 52`, with no fault, a change to object 21703 was said to be committed after 3.0 s. Runs with seeds 34 and 29 had like cases.

**Cause.** It was the checker's mistake. The record of a run shows that every change to that object was answered within 110 ms. The object was attached to 21700 just as that was deleted and created again, and it came off at the parent's *next* deletion.
No writer asks for the version that an orphan takes, so the checker dates it by its parent's deletion. Where two deletions were possible by their times, it took the earlier, and so held the servers to a deadline that had not begun.

**Fix.** Of several such deletions, the checker takes the first that would have left the orphan with the pose that it really had (`may_have_orphaned`, in `proof/checker/src/truth/groups/steps.rs`). The deadline from that deletion is as strict as before.

**Test.** `an_orphan_is_due_when_the_life_of_its_parent_ends_that_it_hung_from`, in `proof/checker/tests/promises/groups.rs`. It also shows that an orphan which really is late is still reported.

**On real processes.** We recorded one run of each command, and judged it with both checkers. With seed 52 only the old one named object 21703. In `churn --scale 0.15 --servers 8 --faults kill-domain --links 40 --seed 34`, only the old one
reported 46 stale states of an orphan, and in `--servers 6 --faults blackout --links 80 --seed 29`, five misses. Both runs also had misses by the new checker. The machine was very busy, and the worst were put down to stalls and a slow disk, or were under 20 ms.
Objects 10841 and 10826, which were late in the first reports of seed 34, were not among the worst, and we haven't traced those two reports themselves.

## Two seeds that are late again

`400000635 --hostile --links internet` and `400030935 --tumble` passed on 0.3.0 and on 76d9467f, and fail since 2d91d01c. In both the commit is late, and not the frame.
In the first, two objects are hung on each other from two sessions while one is deleted, and the answer takes 327 ms. In the second, one writer has five attachments queued, and the last answers take 240 to 350 ms.
Both have passed and failed before as their timing shifted. We didn't find which change shifted it this time, and tried no fix.
