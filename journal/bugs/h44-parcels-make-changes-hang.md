# H44. With any parcel in the world, changes near a stopped region hang

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A player's change that put an object deep in a stopped region had no answer until the region was back. A cart whose lamp was on its way to a stopped region took no more changes.

**Cause.** Only the region there knows its parcels, so the object went there to be judged, though nobody had asked whether it ran. A visitor that had to wait for an absent child told its gateway so only if it named a parent.

**Fix.** A gateway says with each such change whether the region of its place has an owner. The object waits at home during an election, and the change is refused once the region has stopped. Any visitor names the children that it waits for.

**Test.** `crates/region/tests/distant_judges.rs`, and `a_players_change_says_whether_the_region_of_its_place_could_judge_it` in the gateway.

**Cost.** A move that was merged with such a change is refused with it.
