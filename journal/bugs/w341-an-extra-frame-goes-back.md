# W341. An extra frame shows an older version than the viewer has had

**State:** open.

**Found by** the fresh seed `950117103 --hostile`, one of 3,500 such.

**How it showed.** After a server had crashed three times, under lost packets and broken connections, viewer 10 was sent object 61 at version 9. It had had version 18. The next frame had version 113, with the object's late events.

The seed passes on 3f94c99c and fails from 2d91d01c, so [the fixes of dropped events](w330-seeds-that-lose-events.md) may have made this. **It is not traced, and has no test.** No list may excuse the seed.
