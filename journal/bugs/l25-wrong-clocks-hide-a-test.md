# L25. Clocks that were once wrong hide a test of a backup

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

**How it showed.** The live servers started with their clocks three hours ahead, and the clocks were then set right. Later, recovery was forced in a test of a backup, and that folder joined the live world.
The true copies were set aside with all 100 later objects, just as before [L22](l22-recovery-from-a-test-of-a-backup.md) was fixed, though every clock was right by then.

**The cause.** A process's sightings kept the time at which it began by the wrong clock. They seemed to begin after the test, and so disproved nothing. Reading found two more ways to the same end.

- If the servers had restarted to get the right time, the backup had a sighting in the future. The test then listed no time for its recovery, and one with no time always stood.
- So did a recovery from a test machine whose own clock was behind, even against servers that had never stopped.

**The fix** is in `directory/src/sightings.rs`.

- A process works out when it began from its steady clock at every look, and keeps the earliest answer.
- A recovery goes without a time only if the clock reads a time at which its own server heard regions run. A sighting that lies wholly in the future no longer counts.
- A recovery that has no time, or a time from before all that a server knows of, is disproved by any server that still hears one of its regions.

**The tests** are `clocks_that_were_ahead_when_the_servers_started_hide_no_later_test` and `a_world_that_is_running_does_not_give_way_to_a_test_whose_clock_is_behind`, in `directory/src/member/tests/drills.rs`.

**The cost.** A true recovery is doubted in two more cases, which halts servers and loses nothing. Both need a wrong clock, and missing servers that were only hung, or have restarted the region without knowing of the recovery.
A chosen server whose clock is behind can also list a time that it would have withheld, if it has no sighting of that time and the missing servers have one.
