# H350. A player's overlapping slow calls keep a drain from ending

**State:** fixed. It was never in a release.

**Found by** a model tester of the clients.

**How it showed.** A viewer made a call every 3 s, and each took 8. `meridian drain` failed, and a restart interrupted a call after 37 s.

**Cause.** A transfer waits until no call is in flight, and new calls wait for the transfer. An earlier fix ended that second wait after 5 s, by sending those calls on the old connection. So there was always one in flight.

**Fix.** After six offers of a transfer, a server asks a viewer to move without one. It used not to count the offers that it made while a call was open, and that exception is gone. The old connection stays for its outcomes.

**What failed.** We first had the SDKs drop the transfer by themselves. A model tester of that fix lost two or three delivered messages for each such player, since only the server's own Redirect makes it hold messages back. That change is undone.

**Test.** `slow_calls_that_overlap_hold_up_no_drain_and_cost_no_message`, in `node/src/front/talk_tests.rs`.

**Cost.** A viewer whose call outlasts the first 6 s of a drain resumes its view, and so has a short gap in its frames.
