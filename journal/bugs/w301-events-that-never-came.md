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

**What is left.** A new view knows neither the avatar that the client's last frame was seen from, nor exactly which versions a player holds. So its first frame may be unable to show a short-lived child on a parent that is held, and counts that event as dropped.
So does a frame that must begin with the newest avatar, for an event that the player hears only for having moved. `a_short_lived_child_of_a_moving_avatar_is_heard_in_the_first_frame_of_a_new_view_too` is expected to fail. The held set would have to carry both facts.
`--tumble` seeds 991000237 and 991000304 show the first case. 991000020 drops such an event in an older view, and is not traced. Nor is `990101095 --hostile --economy --instances --journal`.

**Cost.** A player is sent an enter and a leave for each such emitter, outside its budget as all enters are.
