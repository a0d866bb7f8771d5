# W30. An id is taken for an object

**State:** fixed.

**Found by** a model tester of viewers' sets, on real processes.

**How it showed.** With no fault, in five ways. A new life of an id came as an update after a teleport, and to a subscriber that was owed its event. An old child hung on the new life, for a subscriber and after a reconnection. And an object brought the events of another life, which never entered.

**Cause.** Only a mirrored object knew its life. A held set knew the newest news of an id, which could be of a later life than the client's. An event knew only a version. And a new life waited only for children that were themselves waiting, not for one that stayed for its own child's sake.

**Fix.** Whatever names a held state or an event names the life too (`view/src/life.rs`).

- A held set carries the life that the client has, beside the news.
- An event carries the creations of its emitter and of each ancestor, from format 12 on. It is sent only if that life is in the set, before the frame or after it.
- A subscriber's extra frames follow each member's life. The old life's events go first, and what hung from it leaves or comes off as it ends.
- Last words go a frame ahead of the next life's enter. The guide allowed one frame, but there an SDK gives them to the new object.
- A parent is held back for every child that waits anywhere below it. That is now one mechanism with [W31](w31-child-carried-by-former-parent.md).

**Tests.** Seven in `crates/view/tests/view/lives.rs`. The checker now judges the life of each update and event (`proof/checker/tests/promises/lives.rs`).

**What failed.** The cause on the list was that `Gone` has no `created`. That would have mended one symptom, and is not needed once the set knows what the client holds.
Putting the enter off by a frame first broke packed frames, in a third of the hostile seeds: a list still named the handle. Such a viewer now starts its lists again.
The stricter checker then found a sixth way, in 4 of 400 seeds with busy docks. A child counted as gone when its parent was let through, and as in view a moment later, because its id had a new life that was not yet fit to send. A held life now ends as soon as the mirror has a later one.
That checker was wrong about seed 14 with `--rules`, in which a second forced recovery brought back the very life that a viewer held. It now passes over a deletion that a census has undone.

**Cost.** A few bytes for each event and each held object between servers. A subscriber is told of one dropped event if showing its state would end a life that something must go on hanging from.
