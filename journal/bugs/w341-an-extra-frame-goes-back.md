# W341. An extra frame brings back an object that the viewer has seen deleted

**State:** open.

**Found by** the fresh seed `950117103 --hostile`, one of 3,500 such.

**How it showed.** A server crashed three times, and viewer 10 had no frame for 6 s. Its first frame after that took object 61 out of its set, which the checker puts down to its deletion at version 18.
The next was an extra frame, and had 61 at version 9, as the parent of an emitter. It left again at once.

**A guess at the cause.** `has_had_none_later` in `view/src/prelude/versions.rs` believes any key that is new to the mirror, without asking what has lately left the set.
The seed passes on 3f94c99c and fails from 2d91d01c, so [the fixes of dropped events](w330-seeds-that-lose-events.md) may have made this.

**No fix was tried, and there is no test.** No list may excuse the seed.
