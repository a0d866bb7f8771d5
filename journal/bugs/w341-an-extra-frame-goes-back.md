# W341. An extra frame brings back an object that the viewer has seen deleted

**State:** fixed.

**Found by** the fresh seed `950117103 --hostile`, one of 3,500 such.

**How it showed.** A server crashed three times, and viewer 10 had no frame for 6 s. Its first frame after that dropped object 61, which had been deleted at version 18.
The next was an extra frame, and had 61 at version 9, as the parent of an emitter. It left again at once.

**Cause.** Each viewer lists what has left its set, with the stamp of the news that it left for. An extra frame may show any state from above that stamp. A drop was dated by the client's floor, which was 6 s old. But its cause was the mirror's news of a moment ago. A probe showed both stamps.

The first guess was a key that is new to the mirror. That is not what this seed did, but it was a hole too. Reading each way in which a state could pass gave six:

| a state from before a leave was shown if | now |
| --- | --- |
| The object was dropped for the mirror's news, from above the floor | Such a drop has the stamp of that news |
| It was from above every feed's stamp at the last look, and a read had found the deletion | Only the list's stamp lets a state pass by its date |
| The mirror had forgotten the object, 5 s after its removal | The mirror knows up to which stamp it has forgotten any |
| It was an emitter's, and the mirror had taken yet another state in the event's step, which hid the earlier ones | That counts only while the event is young enough to have come with each handoff |
| An earlier extra frame of the run had taken the object out, and the client's version was not known | The state must pass as if the object were still in the set |
| The event had waited for some frames, in one of which its emitter left | Such a leave is always listed |

**The rule.** The list decides. The mirror's word counts only for an object that isn't listed, when over 32 have left since.

**What was not kept.** Dating every drop by the mirror's horizon made the seed pass. But after a teleport it would rule out every event from a feed that is a step behind another. That was argued, and not measured.

**Tests.** `view/tests/view/late_events.rs` has one for each of the first five, and each failed before. The sixth was found by reading, and has none.

**Cost.** One look at the mirror's entry for each drop that the last view's word doesn't settle. A viewer and a held set are 8 bytes smaller. Each of those events is now counted as dropped.

**What is left.** A handoff takes along only a megabyte of events. If one is left out, its original comes within a second from a stalled feed, and over 32 objects have left the set meanwhile, the fourth case is still possible.
