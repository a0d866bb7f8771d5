# H35. After one restart, feeds break over and over

**State:** fixed.

**Found by** a model tester of load, on real processes.

**How it showed.** 50,000 objects of 5 kB moved twice a second, on links of 1 Gbit/s. From 30 to 60 s after a neighbour's restart, feeds still broke ten times.

**Cause.** An object that moved before its slice was sent whole at once. So the whole region was sent within half a second, which overflowed the link's queue and began the feed again.

**Fix.** Moves have at most 128 kB of data told between two slices. Beyond that the mirror is sent only the move, and ignores it unless it has had the object since the snapshot began. A group whose root only moves waits as a whole.

A burst of plain moves did the same with no fault. 30,000 such objects that came into a neighbour's reach together broke 7 feeds, and regions changed owner 22 times. The owner now [appraises](h32-burst-of-detachments-stalls-servers.md) such a move by all that it will send. So the burst waits at its writer, and each move is published with its commit.

**Test.** `large_objects_that_move_while_a_mirror_fills_are_sent_at_the_pace_of_its_slices`, for loose objects and groups, and for all of a region or a part. `large_objects_that_all_move_into_reach_are_there_with_their_commits` has the burst, and `a_full_batch_is_sent_back_with_quotes_only_if_its_objects_make_it_dear` in `host` its pace. The random tests beside it now run with no such allowance, a small one, and an endless one.

**Cost.** While a mirror fills, a large object that moves may stand still until its slice comes. Those near viewers come first.

**What failed.** At first the feed left such objects for slices, beyond 1 MiB in a tick. A ball that moved into sight together with 40 MB of crates then entered 3.7 s after its acknowledgement, and its events were missed. Sparing light objects left the same fault for heavy ones. Nothing that has been acknowledged can be made to wait, so we took that mechanism out. A ball of 5 kB now enters before the last crate is acknowledged, and loses no event.
