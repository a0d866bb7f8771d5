# S11. A server whose clock is behind takes expired tokens

State: fixed. Found by a model tester, on real processes.

**How it showed.** A server that booted a day behind let in a token that had expired an hour before, and kept the connection. Its admin port took an operator's expired token at any time.

**The cause.** Until it had compared clocks, a server accepted by its own. A token's remaining life was worked out once. The admin port read the machine's clock.

**The fix.** No Hello is judged until the time is agreed, and a connection ends once that time has been past its token's end for 10 s. Ending it at once would let a glitch throw every player out. The admin port uses the same time.

Two kinds of server still go by their own clock, since they have no other: one that is half of its cluster or more, and the admin port of the only server that runs. Without the second, nobody could recover through it.

**The tests** are the last of `node/src/front/clock_tests.rs`, and those in `admin/src/door.rs` and `host/src/wall_clocks.rs`.

**The cost.** A server whose clock disagrees with its only peer waits 3 s at its start. Its admin port answers 503 until then.

**What a tester broke.** After a power cut, two servers of three broke a tie between their clocks after 3 s, and took 1970. While no region runs, a tie now waits for the missing servers (`after_a_power_cut_a_tie_between_two_clocks_waits_for_the_third`, in the simulator).

**What CI found.** The admin port read the middle one of the servers' clocks, and a peer's reading is behind by its time on the way. So a token that had expired milliseconds before was let in, and `no_other_token_sees_the_status_drains_or_recovers` failed now and then. The port now uses the server's own clock while that is right, as the front does, and the raw reading is private to its crate. `an_expired_token_is_refused_though_the_others_clocks_seem_a_little_behind` failed before that.
