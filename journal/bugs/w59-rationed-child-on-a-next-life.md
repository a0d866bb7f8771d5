# W59. A rationed viewer is shown an old child on its parent's next life

**State:** open.

**Found by** a model tester of other fixes, on real processes. Release 0.2.0 has it too.

**How it showed.** A cart was deleted and created again, and its crate put back on, while a server's links stalled for 0.6 s. A viewer with a low budget saw the crate's old offset on the new cart, for up to 2.4 s.

**Cause.** From reading: a mirror that is sent the region afresh never sees the child off its parent. The child's update is rationed, and the respawn is not.

**Fix.** None has been tried. The children of a respawned object should be sent with it.

**Test.** None yet.
