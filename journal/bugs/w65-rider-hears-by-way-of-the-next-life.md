# W65. A rider hears an event by way of its emitter's next life

**State:** fixed.

**Found by** a model tester's own checker, on real processes, once in a million changes.

**How it showed.** In a storm, a vehicle emitted an event with a radius of 10 m, was deleted, and was created again 160 m away. A former rider stood by the new one. It got the event in the frame with the leave and the enter, where it passes for the new vehicle's.

**Cause.** A rider hears an event if it is in range of where the emitter is now. That took the place of whatever had the id. The two other ways of having come with an emitter asked for the life, and this one didn't.

**Fix.** All three ask (`distance_to_emitter`, in `view/src/earshot.rs`).

**Test.** `a_new_life_of_the_speaker_brings_no_whisper_from_afar`, in `crates/view/tests/view/riders.rs`. The storm itself doesn't repeat.

**Cost.** None.
