# W11. One wrong clock ended good sessions, or lifted the caps

State: fixed.

**How it showed.** A server whose clock was three hours ahead closed players with `TOKEN_EXPIRED`, which is final, and stayed in use. With one clock 12 s behind, a player who went back and forth between two servers had no cap on teleports.
And after a stall of 7 s, honest moves were refused as `OVER_LIMIT`.

**Cause.** Tokens and caps went by each machine's own clock, and nothing compared clocks. Moves were timed as they were read, so a stall's worth of them seemed to be made at once.

**Fix.** Heartbeats carry each server's wall clock, and a server that is over 2 s from the middle one goes by that instead (`host/src/wall_clocks.rs`). It logs a warning, `meridian status` names it, and the metric `clock_error_seconds` shows it.
A server that has yet to compare its clock ends no session for a token's dates. For 5 s after a stall, a server lets players spend the stall's length on top of what they have saved up.

**Tests.** `node/src/front/clock_tests.rs` has one for each of the three cases.

**Failed attempt.** At first a tie between two clocks went by their age alone. A second reading saw that one failure could then make the good survivor adopt a clock that was known to be wrong. A server now says whether it has found its own clock wrong.

**Limits.** If most clocks are wrong, all servers are. Of two servers that have never had a third to compare with, the one whose clock has run longer without a jump is believed. Moves that a client has queued during a blackout are still timed as they arrive.

**Cost.** About 10 bytes in each heartbeat.
