# L45. Avatars expire early after a pause of all servers

**State:** fixed. Two causes were found, and the second gives what was reported. The tester's own run can't be repeated.

**Found by** a model tester, on real processes. Its script is lost.

**How it showed.** All servers were paused for longer than the grace period. Afterwards, avatars whose clients were still there now and then expired at once.

**The first cause.** An owner to which a region is handed over counts the time since the region's last entry, up to an eighth of the grace. It did so even if all servers had been paused for that time.
Now, if the new owner has been paused since the last entry, it counts as after an outage (`host/src/host/log.rs`).

**The second cause.** Grace was counted while most *hosts* were in reach. But a roll call skips a server whose front or views have stalled, since its clients go to the others.
If that held for every server, nobody was asked, and every silent session was found away, though no client could have come back. A host also takes its front for stalled just after a pause.
Now time counts, and a roll call ends, only while some server in reach attends to clients (`Reach::admits_clients`).

**Why a pause can't count now.** An avatar expires only when a roll call finds that the region's own running time since the session was last heard has reached the grace. That time has three sources:

- An owner's stopwatch adds a gap between two ticks only if it is at most 250 ms, its commits keep up, most hosts are in reach, and a front runs.
- A handover adds the time since the last entry only if the new owner ran throughout.
- A handoff adds at most 250 ms, and no more than either region has run since its last break.

So a pause of any length adds at most 250 ms. A stall of every front, beside hosts that run, adds the 1.5 s that it takes to notice.

**Tests.** `nor_does_a_time_in_which_no_server_attends_to_clients`, in the simulator's `avatars.rs`, lost avatars before the second fix.
`a_handover_just_after_a_pause_of_all_servers_counts_none_of_it_against_the_grace` is in `host/src/host/fault_tests.rs`.

**What didn't show it.** No avatar expired early in about 70 pauses of one, three or five real servers, nor in the 200 runs of `a_pause_of_all_servers_uses_up_none_of_the_grace`. In all of those, each server's threads woke together.
A server that wakes does close the connections on which changes have waited, with "connect again". A script that doesn't reconnect loses those avatars a whole grace later.

**Cost.** A vanished player's avatar may stay 0.6 s and an eighth of the grace longer, if its region is handed to a server that has just been paused. It stays for as long as every server is stalled.
