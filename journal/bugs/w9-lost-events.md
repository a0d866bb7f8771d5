# W9. Events were lost with no fault, or came without their state

State: fixed.

**How it showed.**

- A rider missed its vehicle's event if it shifted in its seat or took a coarser threshold around the emission, or if the vehicle emitted between two jumps and the view moved to another server.
- A subscriber got an event, and never the state that it came from, if the object left in the same frame. One storm of the independent check had 231 of those.
- When over 200 objects entered at once, none of their events came. A subscriber never heard its own camera. An event was lost while a view moved.

**Cause.** For the first two, an event carried only a place in the world. A view judges it up to a tick later, and tried to work out from its mirror how things had stood at the emission.
The mirror may have gone past that moment, or never have had it: a region publishes only the last of a run of changes, and a view may move to a mirror that has the event only as a repeat.

**Fix.** The region that commits an event now writes down that moment, and the event carries it everywhere, repeats included (`region/src/emitted.rs`).

- It lists the avatars of the emitter's group that were within the radius, each with its distance and threshold. A rider is in range if that list says so.
- It has the states of the emitter and its ancestors. If the emitter leaves, a subscriber is sent what it lacks of those in extra frames just ahead (`view/src/last_states.rs`). Those may bring a parent in or let one go, and work just after a change of view.
  A view keeps the exact version that a subscriber has of each object, and hands that on with the set. If the emitter stays and the mirror lacks its state, the event waits.
  A mirror that is sent an event from an unpublished place is also told where the object went next, so that the leave has a cause.

A viewer that boards just after the emission is not on the list. It counts as in range if one of its last two frames was seen from within range, by that frame's threshold (`simulate 9231857 --hostile`).

The other three had causes of their own. Events of objects that enter late in a run of frames now go in its last frame. A subscriber's own camera is no longer left out. And a view that ends says how far it had listened, since its floor may be higher.

**Failed attempts.** We first mended case after case in the mirror: it noted riders and states as each event came, and a stamp for each child's last move. Eight such rules left 76 of those 231 events, and are gone.
For a while any viewer that had moved was also judged by the finest threshold of its last three frames. That sent it events that were out of its range.

**Three reports were checkers' errors.** The independent check had riders miss an event as their vehicle changed layer, but they had just lost the layer on which it was emitted. Our own checker placed a dropped event by a track that had skipped its version (the hostile seed 2090315 at d486b28). It also demanded an event from a viewer that had just lost its layer, although sending it would have been a leak.

**Tests.** `view/tests/view/events.rs` and `riders.rs`, and `node/src/front/event_tests.rs`. The checker now holds every subscriber to having each event's state, which about one hostile seed in five failed before.

**Cost.** Every event takes about 8 bytes for each rider to each mirror. It names its states by their versions if the feed has carried them, and has them whole in a repeat, or if they are unpublished.
At first it always had them, so that one player's thousand empty events sent 18 MB to each mirror. Each replica walks the emitter's group. A record keeps up to 8 kB of older events' states for a second, beside the newest, and a group's handoff takes 8 kB in all.
A subscriber's view takes about 20 bytes for each object of its set.

**In a fault** a state may be impossible to show. For example, the subscriber may already have a later version of the parent, which would put the child outside the area. The event is then not sent, as other events may not be in a fault.
