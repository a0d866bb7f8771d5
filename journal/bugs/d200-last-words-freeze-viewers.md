# D200. Last words froze all of a server's viewers

**State:** fixed at the size at which it was found. Its script still fails at ten times that.

**Found by** a model tester of events, on real processes.

**How it showed.** A region had 70,000 props and one subscriber. A service updated 20,000 crates there, had each emit, and deleted them. A player who saw next to none of them had no frame for 6 s, and for 16 s on a busy machine.

**Cause.** A subscriber's prelude shows the state that each event came from. It copied the whole set into a map, and for each event searched that for children, and all the frame's events for the emitter's.
That is the set times the events, on the thread that all viewers share.

**Fix.** Each question about one object now has an index, and the types that hold the indexes offer no walk through everything.

| the question | it cost | now |
| --- | --- | --- |
| What does the client hold? | a map of the set, in each frame with last words | a bit for each key, and a map of what differs from the mirror (`last_states/members.rs`) |
| What hangs from this? | the set | its children |
| Is this event sent? Which are this object's, or carry its state? | the frame's events | a lookup (`last_states/unsent.rs`) |
| When did this child come off? | all partings of 5 s, for each prelude | that child's |
| Is this parent pinned? | all brought children | a lookup |
| Does this emitter leave, respawn or get rebound? | the frame's moves, for each event and each viewer | a bit (`key_set.rs`) |
| Has this ancestor a handle? | the set, for each brought or reparented child | a bit |
| Does this event wait, in `Hearing::export`? | all that wait | a binary search |

`ViewTable::slot_of`, which was suspected too, is a hash lookup.

**Options.** A budget for each prelude would bound any case at once. But it would drop events that a subscriber is promised, so we did not build it.

**Figures.** The pause fell from 16 s to 0.7, with server and clients on three cores of a busy machine, in the dev profile. With each id created again, as a pool does, it is 1.3 s. Each is one run.

With 700,000 props and 200,000 crates the pause was 11.8 s, in one run that took 13 minutes, and the burst cost the server 111 s of CPU. That pause is not traced. The script's one process, which both writes and times the bystander, was busy nearly throughout, and a second cluster shared the cores.
A subscriber's frame with last words still takes a few passes over its set, at one bit for each object.

**Test.** `crates/view/tests/view/bursts.rs` counts looks at objects and events. A hundred times the props must take not one more, and ten times the crates ten times as many. It failed with the search of the set put back.

**What is left.** Each viewer still looks once at each event that reaches its mirror, and a view that ends sorts the last second's events. An emitter whose state changes between its events costs a walk through its group for each, as it does in its region.
