# W330. Seeds that lose or drop events

**Found by** the pinned seeds, once [the extra frames were redesigned](w301-events-that-never-came.md) and the checker owed the events of short lives.

**How it showed.** Thirteen seeds that passed on 0.3.0 failed, and so did some fresh ones. Each was traced by logging one object's way through the mirrors, the verdicts and the frames. The checker was right every time, and is unchanged.

## Events that never came

`2000022004750 --links internet`, and 9110149, 9180474, 9201366, 9244186 and 9453198 with `--hostile`, had one cause. It is as old as events.

An object that enters a set brought no event that was over a tick old, lest the viewer be a latecomer. But a teleport or a change of area puts more than a tick between two frames, and a viewer can be in range both before and after.

**Fix.** A viewer whose last frame had the event in range is no latecomer, for one more tick (`Earshot::is_old`). A held set's trail now has a subscriber's area for that.

| tried | result |
| --- | --- |
| No limit, if the last view had not considered the event | 6 of 700 hostile seeds sent events that were up to a second old |
| One more tick, on top of the tick that a repeat is allowed | 1 of 700 sent one of 280 ms, from a snapshot |
| Two ticks in all, from the emission for a repeat | Kept |

## Events that were counted as dropped

| seed | cause | fix |
| --- | --- | --- |
| `2000022001790 --links internet` | The viewer's seat had moved since its last frame, so the view could not tell where an extra frame was seen from. | The mirror keeps the former states of groups for 300 ms (`former_states.rs`). |
| `9094276 --hostile` | An event that is heard only for having moved had to go first, from the newest avatar. No older state of its vehicle could follow. | That rule is gone. The main frame's events are judged by the last two frames that the client really gets. |
| `930007915 --tumble` | A held child had changed parents before the event. Only its later landings were tried. | Its last landing so far comes first. |
| `7053871 --hostile` | A new view could not tell that the client had no later state of the emitter's parent. | The last view says so, for its unsent events (`handover.rs`). |
| `941010708 --hostile` | An event had waited for a frame, so the view feared that it had sent a later state of the parent meanwhile. | It asks the list of what has left the set. |
| W301's expected failure | A new view dropped the emitter on the last one's word, before its mirror had the event. | The last view passes such last words on. |
| `9154039 --hostile` | A held child was between parents during the event, so no frame could have both it and that state of their ancestor. | As a last resort the emitter hangs from the ancestors that the client has. |
| `9132438 --hostile` | A new view knew no version of a held child whose data the client lacked, so no event could prove that it still hung from its parent. | The last view passes on since when each such child had hung there (`handover.rs`). |
| `2000022002747 --links internet` | The same, and the rider's settings changed as its view moved. No extra frame could then be seen from the avatar that the client had. | One may, if an event needs that. The main frame then names its settings, even if they are the default. |
| `933100019 --hostile --economy --instances --journal` | Events that an extra frame passed over had been charged to the budget. | They are refunded. |
| `9260664 --hostile` | The viewer's vehicle was deleted, and the id's short next life emitted. The viewer had landed on a layer that it may not see, so the plan took that landing for a hidden one, and couldn't have the avatar leave. | No layer hides a moment of the viewer's own avatar (`Plan::is_hidden`). |

The last resort draws the emitter up to a tick's motion of its parent from where it was, for one extra frame. The other ways out are a leave with no cause, and a child on a parent that it has left. Both break a promise that no fault excuses.

## A parent that carried nothing

In `9244586 --hostile` and `938000340 --tumble` an extra frame took the last child off a parent that was out of sight. A player kept that parent if the main frame did, since its lists may speak of it.
It now leaves, and enters again in the first frame of the run, as a new life does.

## Tests and cost

`view/tests/view/extra_frames.rs` has a test for each cause, and `passers.rs` for the latecomer and the last words. The other seeds were [W335](w335-a-read-that-never-catches-up.md) and [D335](d335-two-late-frames.md).
`780301066 --tumble` is D1: the late change waits behind a queue of attachments, and commits after 275 ms. The fresh `--tumble` seeds 930001705, 930002228 and 930004128 are still up to 50 ms late, which looks the same and is not traced.

- A mirror appends 64 bytes for each change of an object in a group, at most once a step. Objects on their own pay one test. CPU was not measured.
- A viewer is 40 bytes larger. A held set grows by up to 16 kB of last words, and by 16 bytes for each ancestor of an emitter whose event is unsent, or held child whose data is.
- A player that has more than one extra frame may no longer hear an event from out of range for having moved. That is what the protocol says.
