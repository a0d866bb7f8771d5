# D4. A reconnection kept a deleted object for 360 ms, and two for 480

State: fixed.

**Cause.** Each new view waited 160 ms before it dropped anything that a Watch had brought, so that [the moment of a drop](../hidden-objects.md#the-time-of-a-drop) wouldn't tell a hidden object from a deleted one.
The wait hides how long a read by id takes. A view needs that read if its mirror lacks the object, or can't tell that its news is later than the client's.

**Fix.** Each floor now has a *bookmark*, which names the server and the step that wrote the frame. For 2.5 s that server's mirror has or remembers every object of the set, at a version no older than the client's, whatever has become of it.
So a session that gets a Watch goes to that server first, which adds what it knows of all the objects, just as a view does that hands a set on (`view/src/resumption.rs`). If the viewer has gone elsewhere, the server hands the set back at once.
Nothing is then read or waited for. The moment of a drop still tells nothing, since whether the mirror remembers a set doesn't depend on any object in it. For a set that has stood still, the 2.5 s count from the last time that its view looked.

If that server has failed, the new mirror still drops at once what it has just seen stop being public. That was our first fix. It left out objects on private layers, those that went just below the client's floor, and those that the new mirror never had.
All else waits as before, but only after a fault, after an absence of over 2.5 s, or if the client's last frame left over 64 objects of an earlier view unnamed.

**Tests.** `node/src/front/reconnection_tests.rs` has a private object, a teleport and a revocation, and compares hidden and deleted objects at five ages of the Watch. The independent check's `reconnects` had 15 misses with the seed 25619, and now has none. With the seed 29497 it has none that a reconnection causes, but a few slow attachments.

**Cost.** A floor is 8 bytes longer, on every frame. A viewer that has teleported while it was away waits for one more trip between servers, or for up to 200 ms if the link to its last server is broken.
