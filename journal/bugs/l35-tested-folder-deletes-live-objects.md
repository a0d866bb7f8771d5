# L35. One folder from a test in place deletes live objects

State: fixed.

**Who found it.** [The journal](../identity-check.md) admitted it as a limit. A model tester of operations showed it again on real processes.

**How it showed.** A world was stopped, and copies of its folders ran in its place and deleted 30 of 60 objects. All the true folders but one were put back. The 30 were gone, with a clean status.

**The cause.** The test's log was the longest and had not forked, so it won the survey.

**The fix.** A test begins with a restart, whose term every server that then votes has saved. A log remembers that term for its recent voters (`replication/src/past.rs`).
If two of them answer with a lower one, and at least one has a copy, one old disk can't explain it. The region doesn't restart (`replica/doubt.rs`), and the server halts with both explanations and the steps for each.
All three copies stay as they are, and `recover --if-safe` refuses.

**What failed.** The ordinary random faults now insist that no true disk is doubted, and refuted two versions.

| version | why it halted a true disk |
| --- | --- |
| Any empty server among the recent voters counts. | It may have left the group, and been wiped long ago (seed 148). |
| A server must hold the restart's entry. | Two followers can commit that before their leader's slow disk has it (seed 903). |

Two more were dropped on paper. Leaps won't do in place of restarts, since an election can leap with only a majority.
The present voters won't do either: stopping a test's servers one by one leaves just two.

The first message told an operator with a true folder to empty the other two. In a site of six that was put back to two moments, that would have destroyed a region that only the old folders had.
So a file named `true-folder` settles the doubt instead. A flag would have stayed in the unit file, so the server deletes the file as it starts.

**What no rule can see.** Two folders from a test beside one true one look exactly like one old disk, which must catch up. So does one of two, in a world of two servers.
A restart that 0.2.0 has already replaced by a snapshot is not remembered.

**The tests** are in `replication/src/tests/tested_folders.rs`. All four failed before the fix, and 567 of 1,000 seeds of the random one did. The last three in `cli/tests/operating/histories.rs` follow the message's steps on real processes.

**The cost.** Two old folders beside a true one used to catch up. If there has been a restart since they were copied, they now need an operator. A snapshot has about six more bytes for each recent voter, on the disk and on the wire.
