# W340. A child is given up too soon after a cut

**Found by** the simulator, in `950081120 --hostile`. It is fixed. `950093043 --hostile` looks alike, but was a false alarm of the checker.

**How it showed.** A child left a set 2.8 s after it had come off its parent, where `flicker` demands 3 s.

| at | what |
| --- | --- |
| 4.41 s | Server 4 is cut off from the majority. All four regions run on the other side. |
| 6.74 s | There, the child goes to another parent. |
| 6.77 s | Three servers lose power. |
| 7.65 s | The cut heals. |
| 8.74 s | Regions 0 and 1 have owners again. Regions 2 and 3 get theirs at about 9.5 s. |
| 9.52 s | Server 4 gives the child up. A probe showed a wait of 91 steps, and a patience of 25 in place of 150. |

**Cause.** A view waits only half a second for a child if some region is overdue and all others are heard (`Mirror::lacks_only_stopped_regions`). That rests on an inference: news that is in a region which has been stopped for 3 s is 3 s old. But a region is overdue once *this mirror* has had no stream of it for 3 s. Behind a cut, that says nothing of when the region stopped.

**Fix.** A region's 3 s start again whenever any server comes within the mirror's reach. Starting them again whenever a feed comes back was argued against: each failover would then do that, and a crash that stops one region and moves another would come close to the 5 s that a pause may take.

**Test.** `a_region_that_is_still_unheard_just_after_a_cut_may_have_news_that_is_only_late`, in `feed`, was an expected failure.

**Cost.** For 3 s after a server has come back, while a region stays stopped, a lost child's parent waits for the usual 3 s, and not for half a second.

## The false alarm

In `950093043 --hostile`, region 2 loses its majority at 4.63 s, and is recovered by force at 7.03 s. At 4.61 s a writer had asked to attach 841004 to 841002, whose home is region 2. The views wait 156 steps, over the full 3 s, and give the child up at 7.75 s. The recovery's census restores it at 8.58 s. So a stopped region did keep its news away, and the promise was kept.

The checker excuses such a child if it has set out for a parent that needs the stopped region (`may_need_one_of`). But after a forced recovery it took an object's parents from its committed states alone (`truth/recovered/tracks.rs`), and not from the changes that name them. The child never hung from 841002, so the checker didn't know of that trip. It now adds each parent that a change names, for as long as that change is under way, as it does in any other run. The test is `a_child_may_be_lost_on_its_way_to_a_parent_that_it_never_reaches_only_if_that_ones_home_has_stopped`.

## A lead

The flicker of `6007710052 --hostile` on an older build ([W337](w337-a-child-given-up-during-an-election.md)) is still not traced. Its child left 3.3 s after the version that was held, while two disks took up to 4 s for an fsync, and after a cut in one direction.

## A child that had only just left for a stopped region

**Found by** the fresh seed `961001306 --hostile`, one of 1,500. It fails before these fixes too.

**How it showed.** A child left seven sets half a second after it had been detached.

**Cause.** The detachment handed it to a region that had been stopped for 4 s. The views had that state. But each had to start again for the child's own rider, which was away, and a new view can't use a state in mid-handoff from below its floor. So the child waited for news, and the short wait applied. That rests on the same inference as above, which is false for news that has only just gone into the stopped region.

**Fix.** A child that the mirror has off its parent, in mid-handoff and with a stamp of under 3 s ago, gets the full wait (`has_just_left`). The test is the last in `view/tests/view/lost_children.rs`.

**Not done.** The last view knew that the client had no later version, so the state could be shown. The new view forgets that once it has named the child's parent. Keeping it would spare the leave, which the promise allows.
