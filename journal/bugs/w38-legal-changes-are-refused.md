# W38. Legal logins and changes are refused under a game's rules

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A player who was frozen while away couldn't log in. A stowaway blocked a move. A passenger couldn't put a thing down, nor a player drop one at the edge. No one change jailed a player who might be riding or away.

**Cause.** Each check made its own guess at what a change moves, or at where a logged-out avatar is.

**Fix.** A frozen player logs in where it last was. A guest that can't pay is left behind. A drop is judged by the thing's real reach, and sheds parts that would be shifted onto a parcel. `parent: null` can be saved.

**What failed.** S13's fix held a cart that only forbids teleports to the cluster's cap, though its driver might go faster. It now has its driver's speed.

**Test.** `crates/region/tests/carrying.rs` and `saved_avatars.rs`.

**Cost.** A record with nothing saved is forgotten after the retry limit. A player who is frozen later than that has no last place, and logs in where it asks.
