# W338. An event was silently lost if its emitter's id had been deleted 5 s earlier

**Found by** a model-run test of the fix of [W301](w301-events-that-never-came.md), on real processes with no fault. No release has this fault apart from W301, since 0.3.0 showed no passer at all.

**How it showed.** A short-lived object took an id that had been deleted there 5.0 to 5.1 s before, as from a pool. Of 1,200 events with gaps of 4.5 to 5.7 s, a subscriber missed 59 and a near player 61, all in that window. Neither was told of a drop.

**Cause.** A removed object keeps its key for 256 steps, and later news of the id didn't lengthen that. The passer used the earlier life's key, which was freed before the viewer's next frame. With no key the event stayed undecided until it lapsed.
An event that came 5 s after its own emitter's deletion was lost in the same way, though it brought no later version.

**Fix.** A key that is due to be freed lingers again if anything has named its id in the last 128 steps, after which a viewer without a frame is overdue anyway. That is any news that it has gone, or an event or landing of it or of an object below it (`Objects::note_mention`).

Restarting the 256 steps at each later removal would have missed the late event, and would have changed the step by which `deleted_after` dates a deletion.

**Tests.** The two that use `GAPS` in `view/tests/view/passers.rs`. Both failed at a gap of 252 steps. On real processes, none of the 1,200 events is missed now.

**Cost.** A search by id for each object in an event's line, whose CPU was not measured. Such a key is kept for 5 s more.
