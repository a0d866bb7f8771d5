# S3. A token without a layer went on seeing that layer

State: fixed.

**How it showed.** A player logged in with a token that had a layer. Later she connected with one that lacked it, and never logged in. Her view saw by the layers that were saved on the avatar.

**Fix.** A feed now says which session is logged in as each avatar. A player's view writes frames, and says what it sees, only if the player's own token has all the layers that the avatar sees or is on, or if the avatar is that session's own (`relay/src/clearance.rs`).
The same keeps a token without `camera` from watching through a camera. A region too judges by an avatar's saved layers only for the session that is logged in as it (`region/src/rights.rs`). A second reading had shown that any other could still hang new objects on a hidden one.

**A failed attempt.** At first a session proved once, by a touch, that the avatar was its own. A second reading showed that the proof outlasted a takeover, so a thief saw the layers of the owner who had thrown it out.
The thief could also put off every touch by always having a read under way, and so was never closed. Now reads and doomed logins put a touch off for one tick at most.

**Tests.** `node/src/front/layer_tests.rs`.

**Cost.** A player's connection that has no view is now taken to see no private layer in its avatar's region, as it always was in any other. Nine more bytes in a feed with each avatar's data, and one with any other object's.
