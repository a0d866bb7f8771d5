# W331. Five seeds with every rule

**State:** fixed. **Found by** fresh seeds with `--rules --economy --instances --journal`. All are in `failed-once.txt`.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 931001867 | A thing went back to its place, and not to its layer | [S330](s330-two-ways-round-a-parcel-on-one-layer.md) | That bug's |
| 931000064 | Three changes got no answer in the 1.2 s until their session was closed | A boarding was resent after a takeover, and waited for a view that such a session never gets | Once the avatar is taken, its changes go to its region at once, and the session ends with no such wait |
| 931101702 | `DUPLICATE_ID` with no cause | The answer was true. The writer's earlier creation had been accepted, in a life that had ended before a recovery, and so had no `commit` line | The checker takes that answer for a cause |
| 931000678 | A rider came off onto its own layer | That was right. Its parent fell off the land, so the locked thing in its hand came off first. The checker allowed that only if the rider itself was off the land | The checker looks at ancestors too |
| 931002266 | `UNAVAILABLE` with no stopped region | The answer was true. A recovery had undone the change, whose first answer never came. A connection that had been cut off then delivered the writer's next change ahead of the resent one | The simulator knows that cause |

The last two were traced from their histories and the code, and not by a probe. 931000678 had taken another course by the time of its fix, so it doesn't show that.

**Test.** `a_boarding_that_is_resent_after_a_takeover_does_not_wait_for_a_view`, since almost any change alters what the seeds do.

**A sixth**, `950002236`, was a false alarm too. A service made a vehicle public on a parcel, which left its pinned driver behind, so it was put back in the version that answered that. The checker knew this only of a player's change.
