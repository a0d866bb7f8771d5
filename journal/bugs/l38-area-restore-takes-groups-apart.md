# L38. Restoring an area takes groups apart

**State:** fixed, but for a griefer who sits on his walls. A group that somebody rides still stays, as the guide promises, and is now named in full.

**Found by** a model tester of the operator's tools, on real processes. The last three rows were leads from reading, which the tests then showed.

| how it showed | cause | fix |
| --- | --- | --- |
| `import --replace` said that a moving tram was left alone, but deleted its seats | Parts were deleted first, and then the tram's own deletion met a newer version | A group goes from the top down. Nothing under an object that stays is touched, and its parts are named. An object outside the area is read again just before its deletion, up to ten times, so a moving one comes back |
| Boulders that reached into the area from a fetched chair stood in the area afterwards, unnamed | The chair's deletion put them down | What would fall into the area is deleted after its parent, if it then stands there |
| A ridden bike that was parked on one of the file's objects was deleted | Only roots counted as vehicles | Any object that the file lacks and that bears a rider is spared. The file's object under it is deleted alone |
| The command stopped after its deletions if somebody had created one of the ids meanwhile | `DUPLICATE_ID` counted as an interruption | The id is named, its parts are put down, and all else is loaded. A plain import does the same, and then fails |
| It stopped if a parent had been deleted meanwhile | So did `UNKNOWN_PARENT` | The part is put down |

**Still open.** A griefer who sits on his own walls keeps them until he is banned and his avatar has gone. `a_griefers_wall_goes_though_he_sits_on_it` shows it.
No rule can delete those and keep the promise to riders. A griefer can send the very requests that an honest rider does, and only the opaque data says whether they built a wall or a bus.
Release 0.2.0 fixes what its guide means by "a visitor's vehicle that has a rider". Its test `what_passes_through_or_leaves_meanwhile_is_not_deleted` demands that a bus is spared which was created in the area after the export, has never moved, and has one rider.
The griefer's wall is all of that too. It differs only in its size, in having parts, and in that its rider created it, and each of those is true of a car that a player has built. So the two demands contradict each other, and the guide's stands.
The operator does get the area back: the command names the walls, and a second run deletes them once the rider is banned or taken off (`a_griefers_wall_goes_once_his_avatar_has`).

These were weighed on paper:

| rule | why not |
| --- | --- |
| Spare only what was created outside the area | It deletes, for good, a car that its driver summoned there. The griefer builds a metre outside, and drives in |
| Spare only what has moved, or what is small | It deletes a parked bus. The griefer moves a millimetre |
| Tow ridden groups out of the area | It moves honest riders, and puts the walls on the neighbours |

**Tests.** `crates/cli/tests/operating/area_groups.rs` has one for each row.

**Cost.** One read for each object that is fetched, and one deletion for each part that used to go unnamed with its parent.
