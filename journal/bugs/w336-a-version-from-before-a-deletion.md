# W336. An extra frame had a version from before a deletion

**Found by** the simulator, in `941010265 --hostile`.

**How it showed.** After a crash, a viewer saw an object deleted, and then had it enter at an older version for the sake of a late event.

**Cause.** The mirror had missed some versions, and learnt of the deletion from a read, which gives no version. It noted the deletion at the last version that it had. So the event's version looked later than that.

**Fix.** Such a deletion also ends every state that was current by the stamp of the read (`Objects::last_deletion`). The event is counted as dropped.

**Test.** `no_late_event_brings_back_a_version_between_the_mirrors_last_and_a_deletion_that_was_read`, in `view/tests/view/passers.rs`.

**Cost.** 8 bytes for each object that has been deleted and is back.
