# L45. Avatars expire early after a pause of all servers

**State:** one cause is fixed. The report itself was not reproduced, so there may be another.

**Found by** a model tester, on real processes. Its script is lost.

**How it showed.** All servers were paused for longer than the grace period. Afterwards, avatars whose clients were still there now and then expired at once.

**Cause.** An owner to which a region is handed over counts the time since the region's last entry, up to an eighth of the grace. It did so even if all servers had been paused for that time, and it recorded no break in the region's running.
That explains an expiry that is somewhat early, but not one at once. We found no other way for a pause to count.

**Fix.** If the new owner has been paused since the last entry, it counts as after an outage (`host/src/host/log.rs`).

**Test.** `a_handover_just_after_a_pause_of_all_servers_counts_none_of_it_against_the_grace`, in `host/src/host/fault_tests.rs`.

**What didn't show it.** Before the fix, no avatar expired early in about 70 pauses of one, three or five real servers. Those had graces of 2 to 5 s, and players that stood, crossed borders, reconnected or vanished.
Nor did one in the 200 runs of `a_pause_of_all_servers_uses_up_none_of_the_grace`, in the simulator's `avatars.rs`.
A server that wakes does close the connections on which changes have waited, with "connect again". A script that doesn't reconnect loses those avatars a whole grace later.

**Cost.** A vanished player's avatar may stay 0.6 s and an eighth of the grace longer, if its region is handed to a server that has just been paused.
