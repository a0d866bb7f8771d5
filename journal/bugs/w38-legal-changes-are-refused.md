# W38. Legal logins and changes are refused under a game's rules

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A player who was frozen while away couldn't log in. A stowaway blocked a move. A passenger couldn't put a thing down, nor a player drop one at the edge. No one change jailed a player who might be riding or away.

**Cause.** Each check made its own guess at what a change moves, or at where a logged-out avatar is.

**Fix.** A frozen player logs in where it last was. A guest that can't pay is left behind. A drop is judged by the thing's real reach, and sheds parts that would be shifted onto a parcel. `parent: null` can be saved.

**What failed.** S13's fix held a cart that only forbids teleports to the cluster's cap, though its driver might go faster. It now has its driver's speed.

**A player who is frozen long after its logout** logged in where it liked, since its record had been collected. The home now keeps each player's last place.
No rule can do that for a player whose record 0.2.0 has collected, since no disk has the place, and the id looks like one that never logged in. Refusing the login would also shut out new players whose rules were saved ahead.
So from format 13 the service's halt is refused as `UNKNOWN_ID`, unless it names a place or one is saved. A new code would have changed every SDK. An import is not refused, since old files must open whole.
Nor is `forbidsTeleports` with some speed, which games save ahead for new players. The guide says that such a player's first login names its own place.

**A fallen part couldn't be moved from across a border.** The region there goes by the layers that the session knows of, which learned them only by asking its view. Each frame now tells it.
Before the first frame it still knew none (7200811 and 7401843, with `--rules --links internet`). We tried holding such changes until the view has answered. Dozens of kept hostile seeds then had changes refused as `UNAVAILABLE` with no region stopped, so that was undone. Going by the token would ignore revocations.
Now such a change waits for a read of the avatar, which follows the login to its region and needs no view (`session/src/held_changes.rs`). Creations, changes under control, and new sessions whose tokens have no layers don't wait. For the others it costs one commit, once for each connection.

**Tests.** `crates/region/tests/carrying.rs` and `saved_avatars.rs`. `crates/node/src/front/fallen_part_tests.rs` has the fallen part.

**Cost.** An id and a place for each player who has ever logged out. Exports don't have those, so in an imported world a player with no rules has no last place until it has been there.
