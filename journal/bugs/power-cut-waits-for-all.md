# After a power cut, a region waits for all three of its servers

State: impossible.

**How it shows.** The power fails everywhere, and one server never returns. Each region that had a copy there stays stopped until an operator runs `meridian recover --if-safe`, though two good copies of it are running.

**Why no rule can do better.** Meridian promises that an acknowledged change is on two disks, and that it survives one disk coming back old or empty. Take a region on servers A, B and C, and two histories.

1. A is cut off, and nothing more is committed. The power fails, and A and B return.
2. A is cut off, and B and C commit a change. The power fails, and A and B return, but B's disk has been put back to just before that change.

A and B find exactly the same on their disks in both, and hear the same from each other. So any rule does the same in both. If it resumes in the first, it resumes in the second, and loses a change that C still holds, with only one bad disk.
It makes no difference if A ran throughout.

So the choice is between waiting and losing data, and Meridian waits. `--if-safe` is the operator's word that no disk was put back, which no server can know.

**What would help** is a fourth party to each commit: four copies with three acknowledgements, or a witness that records which copy is behind before the others go on without it.
Neither is built. Where there is time to record that in the log itself, [it is done](h13-restart-while-one-is-dead.md).

**The test** is `two_disks_that_hold_everything_look_just_like_two_that_do_not`, in `replication/src/tests/impossible.rs`. It plays both histories, compares the disks, and sees both wait and then recover everything once C is back.
