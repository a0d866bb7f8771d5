# S17. Some accounts cannot be banned, and a ban can take 6 s

State: fixed. Found by a model tester, on real processes.

**How it showed.** A player whose `sub` had 257 bytes played on. `meridian ban` said that a service's sessions would end. A ban took 6 s when region 0 stopped just after it.

**The cause.** A login took any name. A server waited for the first keeper to count as stopped before it asked another.

**The fix.** A player's token needs a `sub` that a ban can name. The command says that a ban binds only players. A server asks the other keepers once the first has owed an answer for 250 ms, and merges what they say by the arbiter's stamps.

**The tests** are in `access/src/authenticator.rs` and `session/src/ban_list.rs`, and `and_does_so_within_two_seconds` in the simulator.

**The cost.** Such tokens are refused. Each server makes two more reads a second while region 0 is slow.
