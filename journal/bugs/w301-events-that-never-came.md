# W301. Events silently never came

**Found by** a model-run check of 0.3.0 (record, known, journal), on real processes with no fault.

**How it showed.** Subscribers and near players missed 40 of 40 events of new objects behind a link of 35 ms, and over half of those of objects that lived or passed by for under a tick. In `780300670 --tumble` two were dropped for want of an order.

**Causes.**

- A handoff's repeat that overtook its original counted as old, and an object that enters brings no old event.
- An event needed its object in the set before or after the frame.
- The extra frames tried former children's newest states first, and one entry's events had no common order.

**Fix.** A repeat's age goes by its stamp. A subscriber gets any event from its area since it began to watch that. An emitter that has come and gone is [shown in an extra frame](../replayed-moments.md), and an event whose emitter's news is still to come waits for it.
The guides' excuse for short lives is gone, and so is the checkers'.

**Tests.** `view/tests/view/passers.rs`, `lives.rs`, and that seed.

**Cost.** A player is sent an enter and a leave for each such emitter, outside its budget as all enters are.

## Around a new view

Fresh seeds and a model-run test of the fix found four more faults. Their tests are in `passers.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| A deleted life came back for its event, in `930000160 --tumble`. | A read found the id's next life, out of reach. The mirror took that for a move, and the old life's events came later. | A read that skips two versions may have skipped a deletion (`objects.rs`). |
| A passer's event was dropped in about 1 of 80 hostile seeds, such as 990101095 and 992000000. | A new view showed nothing from before the last view's newest news of *any* object, lest the client had seen that one go. | The held set lists the last 32 objects that left (`departures.rs`). |
| So was a short-lived child's. | A new view knew neither the versions that a player held, nor the avatar of its last frame. | It takes the versions from the held set, which now has that avatar too. A moment is tried from both avatars. |
| After 30 of 30 teleports, the first frame had only a dead emitter and the old set. | A passer at the destination was shown to a player who had not been there. | It is nothing to that player, as at a login. |

In `--tumble` seeds 930002433, 991000237 and 991000304, the second try shows that the viewer was riding out of sight of the event, which is then passed over.

**Cost.** Up to 512 bytes for each viewer, twice more after its view has moved, and a look at the record of each object that leaves. CPU was not measured.

## Events that were never due

In `950105057` and `950165037`, both `--hostile`, a viewer jumped twice within 100 ms. The view in between dropped the emitter, and dated that by a floor from after the event. So the third view, which was back in range, could not show the emitter, and counted the event as dropped.

But that count was false. An event is due only to a viewer that stays in range, and the frame in between was seen from out of it. A view still tries to show such an event, and now passes over it if that fails (`Prelude::has_been_away_from`).
The checker owes events as before. The test is the last in `view/tests/view/late_events.rs`.

## What is left

[W330](w330-seeds-that-lose-events.md) removed most of the cases that were left. These events are still counted as dropped.

- No frame fits the moment, and the emitter would be out of sight on the ancestors that the client has. A test of this is expected to fail.
  No view can fix that. The emitter must be in the set, so its parent must be too. On the parent's state of that moment, a held child would either stay where it is not listed, or leave for no cause. On any other state the emitter is out of sight. Each of the three breaks a promise that no fault excuses.
  It takes a change of the protocol, such as an event with no object, or a region that keeps a group still while a child is on its way.
- No frame fits it in a new view, which doesn't know where the client has those ancestors.
- The client has a later state of an ancestor, which another region's feed has brought ahead of the event.
- Over 32 objects have left since the event, as in a teleport.

A short-lived child of the player's own group, at the destination of a teleport, still comes ahead of the nearest objects.

## A drop at a subscriber's change of area, not traced

In both runs of the outsider's `-seed 3573403047 -with all,reconnects,stacks,journal,gold,sparks,pins -churn 4 -side 4 -viewers 100 -objects 600 -ticks -subscribers 8`, with no fault, a subscriber is told of one dropped event at 24.48 s.
That is the first frame of a new view, after its area has changed from region 9 to region 5, with 116 enters and 94 leaves.

The first guess was that over 32 objects had left. Those 94 can't be the cause: `write_changes` notes a frame's leaves only after its prelude is planned.
In virtual time, a passer in the new area from before the last view's last frame was heard in the first frame, with 1, 32, 33 or 94 leaves.

Two guesses from `prelude/versions.rs` are untried:

- The emitter had been in the old area too, and the client held a later version of it than the event's.
- The new view got no list of departures, so that `gone_until` was the floor for every id.

The trace doesn't say which event it was. A log of the hindrance at `Verdict::Drop` in that run would.
