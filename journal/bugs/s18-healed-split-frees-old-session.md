# S18. A healed split makes a superseded session's changes

**State:** fixed, but for a session that reconnects, which a tester has shown with no fault in any server.

**Found by** a model tester of earlier fixes, on real processes.

**How it showed.** A server was cut off for 6.5 s. Its player logged in elsewhere and filled a chest. The old session's deletion, sent 4 s after the takeover, was made when the cut healed.

**Cause.** [The fence](s15-a-split-keeps-an-old-session.md) ended when the server was back in touch, and not when the avatar's region had spoken. A server that had been paused had no fence at all.

**Fix.** Once a session's avatar is in doubt on a server that has been cut off or paused, it stays so until its region confirms it (`session/src/viewing.rs`).

**Test.** `nor_when_its_server_is_back_from_a_split_or_a_pause_and_the_region_has_yet_to_speak`, in `crates/node/src/front/split_tests.rs`.

**Cost.** After a split or a pause, a player's changes to other objects wait for one answer from its avatar's region. If that region has stopped, they are refused as `UNAVAILABLE`, and the connection is closed 9 s after the region last spoke.

**What is left.** A superseded session that connects to another server can send changes there until that server's first word from the region.
