# H35. After one restart, feeds break over and over

**State:** fixed, but for the last paragraph.

**Found by** a model tester of load, on real processes.

**How it showed.** 50,000 objects of 5 kB moved twice a second, on links of 1 Gbit/s. From 30 to 60 s after a neighbour's restart, feeds still broke ten times.

**Cause.** An object that moved before its slice was sent whole at once. So the whole region was sent within half a second, which overflowed the link's queue and began the feed again.

**Fix.** Moves have at most 128 kB of data told between two slices. Beyond that the mirror is sent only the move, and ignores it unless it has had the object since the snapshot began. A group whose root only moves waits as a whole.

A burst of plain moves did the same with no fault. 30,000 such objects that came into a neighbour's reach together broke 7 feeds, and regions changed owner 22 times. Beyond 1 MiB in a tick, those now wait for slices too.

**Test.** `large_objects_that_move_while_a_mirror_fills_are_sent_at_the_pace_of_its_slices`, for loose objects and groups, and for all of a region or a part. `large_objects_that_all_move_into_reach_at_once_come_in_slices` has the burst. The random tests beside it now run with no such allowance, a small one, and an endless one.

**Cost.** While a mirror fills, a large object that moves may stand still until its slice comes. Those near viewers come first.

**What a tester broke.** A ball that moved into sight together with 40 MB of crates entered 3.7 s late, and its events were missed. A light object now never waits. A heavy one still does, and still misses its events.
