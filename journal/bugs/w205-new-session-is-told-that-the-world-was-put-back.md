# W205. A new session is told that the world was put back

**State:** fixed.

**Found by** `simulate 10000000000071505`.

**How it showed.** Every region was recovered by force on one server. The other two started 2 s later, and then a player logged in. Half a second on, its view moved to one of those two, which closed it with `BAD_TICKET`. It had never reconnected.

**Cause.** A server asks for [proof of any floor from before its own start](w47-resumed-session-keeps-undone-states.md), and a region can give none for the time just after a forced recovery.
The player's one frame had such a floor. But the server asked that of every set, also of one that a running session handed over from its last view. No site is put back under a running process, so that set needs no proof.

**Fix.** A set says whether it came in a `Watch` and has had no frame since (`HeldSet::is_from_watch`). Only then is proof asked for.

**Options.** We could have left a handed-over set wholly unchecked. It is still refused if every region shows that it did not run at its floor, in case a suspended server wakes in a restored site.

**Tests.** The seed, and `an_entry_that_a_running_session_has_been_shown_needs_no_proof_on_a_newer_server` in `crates/feed/src/past.rs`.

**What is left.** A client that reconnects or is redirected to the newer server with such a floor is still closed, as the guides say. The simulator allows that only if the server started after the client's first frame, so it would report this one. No seed is known to.
