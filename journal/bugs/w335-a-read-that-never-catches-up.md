# W335. A viewer kept an old version for 20 s

**Found by** the simulator, in `936003682` and `941000506 --hostile`.

**How it showed.** After a forced recovery, a viewer kept an object that had long gone out of sight, until that was deleted.

**Cause.** The mirror reads an orphan by id. Until a census ends, regions send such a read round in a circle, so it rests for up to 2 s. But it did so after *every* pointer from then on.
The object kept crossing a border, so each pointer was out of date by the time that it was followed.

**Fix.** A read rests only after a lap: when it is sent back to where it woke, or has followed eight pointers (`Pending::note_miss`).

**Test.** `a_read_that_has_been_sent_round_in_a_circle_catches_an_object_that_moves_during_each_rest`, in `gateway`.

**Cost.** During a census, such a read asks each region of its circle after a rest, which is usually two where it was one.
