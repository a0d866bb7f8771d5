# H350. A player's overlapping slow calls keep a drain from ending

**State:** fixed. It was never in a release.

**Found by** a model tester of the clients.

**How it showed.** A viewer made a call every 3 s, and each took 8. `meridian drain` failed, and a restart interrupted a call after 37 s.

**Cause.** A transfer waits until no call is in flight, and new calls wait for the transfer. An earlier fix ended that second wait after 5 s, by sending those calls on the old connection. So there was always one in flight.

**Fix.** When calls have waited those 5 s for a server that is leaving, the SDKs move without the transfer. The old connection stays for its outcomes.

**Tests.** "Calls that overlap keep no session on a server that is leaving", in the Rust and the TypeScript SDK.

**Cost.** Such a viewer resumes its view, and so has a gap in its frames, as after a crash but with no wait to notice.
