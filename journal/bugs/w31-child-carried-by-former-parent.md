# W31. A child is carried by its former parent

**State:** fixed. The four sections before "Events that were dropped" say how. The rest is the first, partial fix, whose files and tests have partly gone.

**Found by** a model tester of attachments, on real processes. The journal had admitted it.

**How it showed.** A crate went from a bus to a ship over the border, whose feed was 700 ms late. The bus then drove 40 m, and viewers saw the crate go with it.

**Cause.** A mirror could not tell a child that has left for good from one that is away and may come back. So it let the parent go on in both cases.

**Fix.** A parent's state lists its absent children too, and is published when an absence ends. If a client holds a child that its parent neither has nor awaits, that parent and its ancestors are held back until the child's news comes (`view/src/admission/former_parents.rs`).
If a stopped region has the news, the wait ends once that region has had no owner for 3 s.

A brought child that is hidden counts as parted too, since a view may not look at what hangs from it. In `477100837 --hostile --links internet` a hidden avatar had carried a grandchild on for 140 ms. The record of `7400886 --rules --links internet`, at 56609182, has the same story.

**Options.** Dropping the child at once would flicker whenever one feed is a step behind another. Holding the parent for as long as a region is stopped would freeze a bus, and its passengers' frames. Treating every absent child as parted would take from sets a crate that is, for all that anyone knows, still on its bus.

**Tests.** `crates/view/tests/view/partings.rs`. The checker now reports a child on an ancestor's version from after their parting (`proof/checker/src/witness/partings.rs`).

**Cost.** While a child's news is late, its former group stands still for those who hold the child, and a viewer in that group gets no frames. After a long reconnection that can be the 160 ms of a read.

**A child whose news is in a stopped region.** Nobody in reach knows where it is, and a frame can't say "somewhere". So one of three things must give. We built each.

| the parent | what breaks |
| --- | --- |
| goes on, and the child leaves | `flicker`. We had widened that promise for it, and took that back |
| waits until the region runs | `stale`, without end, in two stories that 0.2.0 passes. A rider would get no frames at all, as in [H5](h5-pinned-parent-freezes-viewer.md) |
| **goes on with the child on it** | The child's place. This is what 0.2.0's guide says happens |

The checker allows the last only beside a stop, and from half a second after the child set out.

**What was left.** So a child is still carried once a region has been stopped or out of reach for 3 s.
`42000012 --hostile --links internet` once showed that: the child had set out just before a stop of 6 s.

No server can do better within the promises. Let the parent move within sight while the region stays stopped.

1. `stale` asks for the parent's new state, since its own region runs.
2. `flicker` keeps the child in the set: no version of it that is out of sight is known, and its parent is neither deleted nor hidden.
3. `wrong_state` allows only an accepted state of the child, and each that is in reach names this parent.

So the client has the child on the parent's new state. `and_it_is_not_carried_meanwhile`, in `partings.rs`, shows that and is expected to fail.

**A subscriber's extra frame** shows the states that one event came from. It now has the news of each child that those would carry on: its leave, or its newest state with those of its new ancestors (`view/src/last_states/former_children.rs`).
No older state of those can follow, so an event that needs one is shown first. `even_if_it_has_gone_straight_to_another_parent` and the four tests after it failed before that.

A child still stays on until the frames that follow at once if no order will do: two groups have swapped children and each has an event to show, or the child has moved within its group.
The mirror has only newest states, so a fix would need each event to carry its whole group. We could drop the event instead, but a subscriber would then lose it for good.
`or_it_has_changed_places_with_a_child_of_that_parent` is expected to fail.

With `--tumble`, a checker without the excuse for extra frames failed 68 of 1,200 seeds before any child was taken off. It now fails 10 of the 400 from 500000, which we have not traced. So the excuse stays.

A new view whose mirror lacks the former parent itself can't tell that the child has gone, and sends a higher ancestor. `9062152 --hostile` showed that, with an ancestor that had not moved. The checker now asks for a move.

## The child leaves

We decided that "never wrong state" outranks our own rule against flicker, and took the first row of the table. A child whose news is kept away for 3 s leaves, if its parent is known to have gone on. That is one rule, in `admission/lost_children.rs`.
It replaces three: a leave with a deleted parent, a leave for a new life, and `kept_parents.rs` with its lent handles and states from reads. Feeds no longer list absent children.

- **A plain timeout is not enough.** A viewer that reconnects in a long stop would keep a deleted parent for 3 s more. So the half second stays, once a region has had no owner for 3 s.
- **Nor may every child without news leave.** A whole group in a stopped region would blink at each reconnection. So the parent must have current news.
- **A wrong guess.** We took a parent's list to drop a child as that sets out. It is only published again when the absence ends, so a bus stood still for 21 s in a story of `stopped_regions.rs`. A link now counts only if the mirror has the two tied.

**Cost.** A child that sets out for a stopped region and never arrives now leaves when its parent moves on, though it was on that parent throughout. A rider whose group has a late child can go without frames for 3 s, where it was once without end.

## Extra frames

With no excuse in the checker, on `simulate 500000 --count 400 --tumble`:

| the prelude | seeds that fail | events dropped |
| --- | --- | --- |
| as it was, which showed a state although a child's news could not go with it | 10 | 0 |
| drops such an event | 23, of which 2 still carry a child | 117 |
| also looks at grandchildren, knows whether a child came off before the event, and shows each landing in its turn | 10, of which none carries one | 50 |
| also trusts a feed's order, forgets a parting if the child comes back, counts no former child as a reason to show an emitter, and lets a child leave that lands outside the area | 0 | 5, in faults |

So the servers were wrong, and not the checker. The missing fact was *when* a child came off, and where it went first. `view/src/parting_log.rs` keeps that for a few seconds.
A landing is shown like an event's states, and only if the prelude would otherwise drop an event. One wrong turn: a landing that was logged before the feed had given the object's life sent a new life as an update (500051). Two more: a landing from before the state that the client had took a child out (26), and a version that a feed had skipped hid a parting (161).

A leave and an enter would have saved every event, but the promise allows no such blink. So an event whose state still can't be shown is counted as dropped.

## Since when it has been attached

Of 500 fresh seeds from `730000 --tumble`, two still had a child carried. Both lacked one fact: the version from which the mirror knows a child to have been on its parent without a break.

- **730039.** A child left its parent and was back on it within 4 ms, at another offset. In a player's new view the parent could be sent and the child had to wait for the floor. The parent listed the child, so it went on with the child's old state on it. `77230570 --hostile` had the same story at c9aa2778.
- **730094.** A subscriber's view moved after a pause of 3.7 s. The new mirror's log had no record of the parting that followed the client's version. The prelude took the child's next logged parting for it, which came after the event.

The mirror now keeps that version (`Objects::attached`). A new parent sets it, and so does a gap in the versions. A parent waits for a child that the client may have from before it, and a logged parting speaks only for the versions since it.
That replaces the log's entries for gaps. A child with a gap is also restated at once, as one with a new parent is, so a low budget can't send the parent first.

**Cost.** A mirror that has only just got a child takes its first version for that one. So the parent may wait needlessly for a child that has only shifted, until their region's feed passes the floor.

**A false count.** In 840540 an event whose own state could not be shown was counted as dropped, and was then sent after a later state. Only what is not sent is now counted.

**Not done.** The log is kept on a server with no subscriber too. One may move there at any time, and without the last second's landings it would lose events. It costs a few allocations for each change of parent, and none for a move.

**A parent kept for nothing.** In 950877 an extra frame showed an emitter outside the area, and held all its children as the reason for that. One of them was there only for a grandchild that left in that frame. Former parents are now let go first.

## A blink as a region comes back

In `1061844 --tumble` a child and its parent left a player's set as a stop of 9 s ended, and entered 60 ms later at the same versions. The servers were wrong: the child had never left that parent, and its news was no longer kept away.

The player had reconnected in the stop, so its mirror had neither object. The region answered the reads of both before its feed was back. The parent was in the set only for the child's sake, so its read found it out of sight.
That passed for news that it had gone on. The child was long overdue and was given up, although its own read had just found it in sight.

A read that finds a child in sight now counts as its news. Reads can be answered in any order, so the first answer about a parent leaves 160 ms for the child's, unless the last view saw that parent change.
`nor_does_it_blink_as_that_region_comes_back` failed before. So did `7078908 --hostile`, where a child left just after a cut of 41 s had healed. It passes now, and was not traced by itself.

**Options.** To ask for a newer version of the parent would tell a client whether something out of its sight has changed, and would keep a parent that the viewer has walked away from. We did not build it.
The 160 ms for every parent failed `a_parent_that_goes_out_of_sight_leaves_with_its_lost_child`.

**What is left.** A child can still blink if its read is answered over 160 ms after its parent's, or at all after it if the client lacks that parent's last change. No seed is known to show that.

## Events that were dropped

Of 5,500 fresh `--tumble` seeds, none carries a child. These three pass at c9aa2778, and have failed since the fixes under "The child leaves" and "Extra frames". Each is `late`: with no fault, a subscriber has one event counted as dropped.
Its state would carry a former child on, and `must_stay_as_it_is` keeps that child's news out of the frame.

- **951623.** The emitter is outside the area, and in the set only for a grandchild. Another descendant has come off, and its newest state hangs from that grandchild. So the event needs both the grandchild's old state and its new one.
- **1061703.** The former child's life has ended, and an earlier event of that life has yet to be sent.
- **1061302.** The child seems to be kept as the reason for an earlier event from outside the area. The seed passed when we tried sending such events first, in a frame of their own. That did not help the other two, and was not tested further or kept.

The last two are fixed. If a child must stay as it is, the prelude now first sends those of its own and its ancestors' events whose states the client has, in a frame of their own, and looks again (`make_way_for`).
Of the 1,500 seeds from `2600000 --tumble`, 2600060 and 2601407 then missed a deadline, as they did before. Only the two seeds test this: a story of one pooled lid passed without the fix, and was not kept.

**951623, traced.** The subscriber holds the chain 4, 6, 3, 1, 2, from the root down. The root is outside the area, and emits at versions 18 and 19. With landings, the prelude shows 1 on version 18, which saves the first event.
By the second, 2 has come off, and the prelude has no landing of it to show. So 2 needs its newest state, a root outside the area, which may be sent only with what now hangs below it. That includes 3.
But 3 must stay on 6, as the reason for which the emitter is in the set. So the event is dropped.

An order would do: 2 carries nothing in the client's set, so it could leave with the event, and enter again with 3 in the main frame. `take_out_if_landed_outside` does that for a landing, and `news_of` has no such case.
It must first know that 2 was out of the area at some time, with nothing inside hanging from it, or the leave is a blink. The mirror's newest states don't say that.

**951623, fixed.** The mirror had known it, and forgot: 2 went out of its reach as it came off, and was back 4 ms later. An object is out of reach only with all that it carries. The log of partings now keeps that state.
If a former child's news can't go in any other way, and no unsent event needs the child as it was, it leaves ahead of the event, and the main frame brings it back.
Showing each such state as a landing was the other option. It was dropped on paper, since a landing can't be ordered among the events of its own entry, and the child's last words could be lost.
The test is `a_former_child_that_has_been_out_of_reach_leaves_ahead_of_its_parents_event_and_comes_back`, in `view/tests/view/events.rs`. An event is still counted as dropped if no order of frames can show it.

840675 and 1060854 miss deadlines, as they did before the last section's changes. 1060854 does at c9aa2778 too.

## In an overload

At first any 3 s without news lost a child. A tester read that an overload would then make it blink, which the promise doesn't allow. The 3 s now begin only once most servers are no longer overloaded (`no_child_is_given_up_until_three_seconds_after_an_overload_of_the_cluster`).
The parent stands still meanwhile. One server that is silent for 3 s can't be told from a failed one, and counts as that.
