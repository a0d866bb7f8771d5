# W9. Events were lost with no fault, and no count said so

State: partly fixed.

| how it showed | cause | fix |
| --- | --- | --- |
| When over 200 objects entered at once, none of their events came. | Events went only in the first frame of a run, where most of those objects had yet to enter. | Their events go in the run's last frame. |
| A subscriber never heard its own camera. | It was left out on purpose, against the protocol, and the checker did the same. | Both now keep to the protocol. |
| A rider missed its vehicle's event if an offset changed around the emission. | The view could no longer tell how far apart the two had been. | The mirror notes which riders are in range as each event comes. |
| The same, if the rider took a coarser threshold (the hostile seed 2061995 at d486b28). | Range was judged by the new threshold. | Riders are judged by the threshold that they had. |
| A rider missed what its vehicle emitted between two jumps, if the second took its view to another server. | The new mirror had the event only as a repeat, and couldn't tell how long the rider had sat still. | A rider that is at the version which its client brought has sat still since the last frame. |
| An event was lost while a view moved. | The new view passed over all that was below the floor. But the floor rises when a view ends, which may be long after it last listened. | The old view says how far it had listened. |
| A subscriber got an event, and never the state that it came from. | The object left in the same frame, so it got no update. And a region publishes only the last of a run of changes. | The feed sends an unpublished state with its event. The mirror keeps the states with the event, and sends them in a frame just ahead of the leave (`view/src/last_states.rs`). |
| The same, just after its view had moved. | The new view dropped the object, which had no handle yet. | It rebinds the object with that state, and lets it leave in a frame just behind. |

**Two reports were the checker's errors.** In the hostile seed 2090315 at d486b28, a frame dropped an event for the budget and counted it. The checker placed that event by a track that skipped its version, and so took it for nearer than one that was sent.
It now uses the event's own version. It also demanded an attached object's event from a viewer that had just lost the layer on which the event was emitted, although sending it would have been a leak.

**A failed attempt.** For a while, any viewer that had moved was also judged by the finest threshold of its last three frames. That sent it events that were out of its range, and was undone.

**Tests.** `view/tests/view/events.rs` and `riders.rs`, `node/src/front/event_tests.rs`, and the checker's `tests/promises/events.rs`.

**Cost.** An event that follows a change in the same batch takes the object's whole state with it to each mirror. Every mirror keeps its emitter's state with each event. Each event in a group costs a walk through that group.

**What is left.** If a subscriber's view moves just as a child changes, emits and leaves, the new view drops it and sends the event without that last state. `and_so_it_has_of_a_child_just_after_its_view_has_moved` shows it, and is expected to fail.
So it does for any object, if the new mirror has the event only as a repeat and never had the state, or can't tell that the state is newer than the client's.
In one of the independent check's storms, that rebind cut such events from 231 to 76, of which 70 came during faults. Withholding the rest would lose events with no fault, since a subscriber's view may move when its area does.
The state is also left out if it has come off a parent that leaves in the same frame and is by then outside the area, which needs no fault. It might leave that parent in the set for a moment with nothing hanging from it.
`and_yet_the_subscriber_has_the_state_in_which_that_child_came_off` shows that, and is expected to fail.
A viewer that boards a vehicle and takes a coarser threshold just as that emits and jumps is judged by the new threshold, as the protocol says, and misses the event (`simulate 9231857 --hostile`).
A rider also still misses an event between two jumps if it shifts in its seat as well, and its view moves to a mirror that has the event only as a repeat.
