# S15. In a split, a superseded session still writes

State: fixed on the small side of a split, and bounded for layers. Open for writes on the large side. The journal had admitted it, and a model tester showed it on real processes.

**How it showed.** Ten seconds after a takeover, the old session deleted a chest on the small side of a split. It also kept a revoked layer's objects.

**The cause.** A session learned of either only from its avatar's region.

**The fix.** On a server that is cut off, a session's changes to other objects need word from that region within the last 2 s. Otherwise they wait, and after 5 s their own regions refuse them, so a resend still gets a true answer. After 9 s without word, the connection is closed if the server is cut off or the player sees a private layer.

A server can't tell a split from a stopped region. Closing every such session, or closing sooner, would have thrown players out before they were told that a region has stopped. A client that finds no better server still has the objects that it had been sent.

**What is open.** We first held back the changes of every session that could not hear its avatar's region. That fences the large side too, but a player whose avatar's region has simply stopped can then change nothing. Hundreds of the simulator's seeds failed on the promise that other regions go on. The other way is to refuse takeovers on the small side, which is untried.

**The tests** are in `node/src/front/split_tests.rs`.

**The cost.** A server that is cut off makes no changes for players whose avatars it can't hear, and they must reconnect.
