# S15. In a split, a superseded session still writes

State: fixed for writes, and bounded for layers. The journal had admitted it, and a model tester showed it on real processes.

**How it showed.** Ten seconds after a takeover, the old session deleted a chest on the small side of a split. It also kept a revoked layer's objects.

**The cause.** A session learned of either only from its avatar's region.

**The fix.** Its changes to other objects need word from that region within the last 2 s. Otherwise they wait, and after 5 s their own regions refuse them, so a resend still gets a true answer. After 9 s without word, the connection is closed if the server is cut off or the player sees a private layer.

A server can't tell a split from a stopped region. Closing every such session, or closing sooner, would have thrown players out before they were told that a region has stopped. So on the large side a session stays open, and writes nothing. A client that finds no better server still has the objects that it had been sent.

**The tests** are in `node/src/front/split_tests.rs`.

**The cost.** A player whose avatar's region is stopped can change nothing. Players of a server that is cut off must reconnect.
