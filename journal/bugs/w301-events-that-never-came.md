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
