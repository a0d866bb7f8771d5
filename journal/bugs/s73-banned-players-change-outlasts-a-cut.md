# S73. A banned player's change is made when a cut heals

**State:** fixed.

**Found by** a model tester of the core, on real processes.

**How it showed.** A server was cut off, and one of its players was banned. The player sent a change 3 s after that was acknowledged. When the cut healed, the change was made, in 3 tries of 5.

**Cause.** The change and the server's read of the bans both waited for the regions, and left together. The session was closed at its next review, and even then its requests were carried for another second.

**Fix.** If a server has had no keeper of bans for half a second, players' requests wait when regions come back, until the bans have been read and every session reviewed (`gateway/src/ban_wait.rs`). Those of a player who is closed meanwhile are dropped.

The wait ends a second after the last region came back. So a server that reaches other regions and no keeper goes by the bans that it knows, as the guide says of stopped keepers. A lease like the takeover's would close that gap, but would halt every player while three regions are stopped.

**Tests.** `crates/gateway/src/tests/bans.rs`.

**Cost.** After such a cut, players' requests leave about 250 ms later, or a second later if no keeper is back.
