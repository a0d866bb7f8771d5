# A child is placed only when both sides agree

## Problem

A view composes a child's place from the child's offset and its parent's pose. Feeds lag one another, so the two states may be from different times, and the composed place may never have been true.
Views inferred from stamps whether the two belonged together. Thirteen bugs came from that, and each fix added a mechanism: former parents in the feed, former children in the regions, pinned parents and corrections in the views.
`simulate 771000011 --hostile --links internet` still had a visible crate leave a set for 2.2 s, and [W3](bugs/w3-deleted-parent-stays.md), [D17](bugs/d17-ancestors-outlast-their-child-by-a-frame.md),
[W24](bugs/w24-refused-for-a-region-that-is-not-needed.md) and [D20](bugs/d20-moves-wait-behind-a-refused-deletion.md) were open.

## Options

| option | verdict |
| --- | --- |
| One more rule about stamps | That is how the thirteen came about. A stamp says when a region spoke, and not what it knew. |
| A child names its parent's version | Every move of a vehicle would rewrite all its cargo. |
| A group is one item in the feed | A child that is on its way to another parent is in no group. |
| **A parent's event lists its children, and a child is placed only if each names the other** | Chosen. A region tells of all of a group's changes in one page, so two states that agree were once true together. |

Only the last was built. The list travels with an object's data, so a plain move is no larger.

A child that has set out for another parent is told of alone. It keeps its place until it or an ancestor is at another version, and is then unplaced: its holders keep it, and nobody else is sent it.

## A lost child leaves with its parent

Three promises conflicted when a stopped region had a child's news: a deleted parent leaves, no child is held without its parent, and nothing leaves without a cause. The third has given way.
The child leaves in its parent's frame (`view/src/admission/lost_children.rs`), but only if all of these hold:

- The parent is deleted, or on a hidden layer. At first it was enough to be out of sight, which was [wrong](bugs/d21-parent-stands-still-for-a-lost-child.md).
- Some region has had no owner for 3 s, and the mirror has heard from every other. A server that is itself behind gives up nobody.
- The child has been awaited for 25 steps, which its own read would not take otherwise. That count goes along when the viewer changes servers.

We first used the 4.5 s after which a feed counts as stopped. That left too little of the 5 s that a fault excuses, so it is the 3 s for which a region holds an absent child's ancestors.

Since a deleted parent can now always leave, a region no longer refuses to delete or hide an ancestor of an absent child. That ends D20. It is a replicated rule, so logs of [formats 6 and 7](stored-formats.md) still refuse.

**What it costs.** A part that came off a cart, and whose region then stopped, used to stay in sets, and kept the deleted cart there too. Now it vanishes with the cart, and enters again when its region returns.

## Where the plan changed

**A parent still waits for news that is merely late.** The plan was to drop all waiting. But a crate that is thrown across a border just before its cart is deleted would then flicker whenever one feed is a step behind another, with no fault at all.
So the parent stays until the child's news comes, or the child is lost. What has gone is the machinery that kept such a parent up to date, sent it to newcomers and corrected it afterwards.

**A subscriber's event doesn't carry its emitter's state, so the extra frames stay.** Today's decoders, and the audit, want the emitter's state as a plain update before its event. One plain frame can't both update an object and
have it leave. State inside the event would be a second format beside the first, and would delete nothing. D17 was closed by [narrowing which events a subscriber is owed](bugs/d17-ancestors-outlast-their-child-by-a-frame.md#the-last-case).

So the product is about 900 lines shorter, where we had hoped for 1,200. That is net of respawns and of the checks of invariants.

## The checkers

Both checkers allow the new cause only if the child leaves in the same frame as its parent, has come off that parent or been sent to another since the version that was held, and a stop or a split is at least 2.5 s old.
The parent needs a cause of its own. Both are stricter too: a child in the set no longer excuses a parent that is deleted or hidden, which is now `leaked`.
`proof/checker/tests/promises/lost_children.rs` and `proof/audit/src/check/tests/groups.rs` break each condition in turn.

The stories in which parts came off a cart used to require that they stay. They now require that the cart goes on time, with no excuse of its own. The stories that required a deletion to be refused now require it to be made.

`Gateway`, `Merge`, `View` and `Forest` each have `check_invariants`. The simulator calls the first three every 50 ms, and the last after every entry.

## Seeds whose course changed

Feeds now carry other bytes, and leases came at the same time, so every seed runs differently. That fixed none of the bugs behind the listed seeds.

- Six seeds of `known-failures.txt` now pass, and 400000895 and 400030935 each miss one more kind of deadline.
- `22 --overload` is new on that list. One of its three servers crashes while all have half their CPU, and a near object pauses for 7.2 s, which is D3.
- 5400039726 and 5400052324 pass, so they have moved from D3's expected failure to `late-seeds.txt`.
- 5400030819 got worse, and has moved the other way, since the list may hold no change that is left unanswered. As before, nothing in its busy region commits until 15.2 s, after four disks have been slow. The backlog then takes
  until 16.5 s, at about 300 changes a second, so 12 changes are answered too late.

## Wrong guesses

- The first sweep had a flicker in 16 of 200 seeds, and we suspected the new placement. They were respawns. After a forced recovery the checker reads the truth from the regions' commits, and an entry that deletes an object and
  creates it again reports only the creation. Viewers never used to be told of that deletion. The checker now allows for it, if a client's deletion fits between the two versions.
- The stricter `leaked` first failed seed 6100000460, whose viewer rode a vehicle on a layer that it couldn't see. A rider is always sent its vehicle, so that is exempt.
- It also failed seeds 9360791, 9400107 and 2000022000461. In each a hidden parent was open to the viewer for 20 to 40 ms, entered with its child, and left within 100 ms. The checker dates states by when they were asked for,
  and saw no gap in the hiding. So the 250 ms now run from the child's enter, if that is later.
- "The parent is out of sight" is not enough to lose a child. A tiny parent is in a set only for its child's sake, and may be just as silent as the child. Hence the need to know that it has gone on without the child.
- "A child that keeps its place on a trip is as current as its own news." Seed 6200003954, one of about 10,000, dropped such a child after a reconnect. Another region had just told of it, while the feed of its parent's region lagged behind
  the client's floor, and still had the parent hidden. That place had once been true, but before what the client had seen. It is now evidence only if every ancestor has passed the floor too (`hangs_from_old_news`).

## The sweep

We wanted 50,000 new hostile seeds, and a busy machine gave far fewer. Before the last fix, about 15,000 ran, half of them with `--links internet`. Only 6200003954 gave a wrong answer. About one in a thousand missed a deadline, and most of those are untraced.
