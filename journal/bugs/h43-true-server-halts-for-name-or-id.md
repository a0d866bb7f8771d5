# H43. With an old directory, a true server halts for its name or id

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** After a power cut the directory was put back from a backup. A server that had taken the name of a drained one halted. In another run, two servers that had left long ago started first with a newcomer, which was given the id of a server that was off.

**Cause.** The old ledger still listed the drained server under that name. And a majority of an old ledger's servers was taken for proof that the ledger was current.

**Fix.** A folder whose own ledger says that its namesake was drained takes that one's place, once it is silent. This needs another server to have seen the folder's id given out, so one folder from a test still halts. A new name is admitted only if every region runs, or most servers have seen that during their present processes, or every id that is known to have been given out reports or was drained or given up. We considered leaping to a far higher id instead, but that only makes a clash unlikely.

**Test.** The last four in `crates/directory/src/member/tests/names.rs`. The first of those used to expect the halt.

**Cost.** While regions are stopped after a power cut and a server is silent, a new name waits for that server or for a forced recovery. A replacement under an old name doesn't wait. If no other server remembers a folder's id, that folder still halts, and says how to keep its side.

**What a tester broke.** Servers that were frozen, and not off, still counted as having seen the world run. Their majority gave a newcomer the id of a server that was off, which halted when it returned.

**The second fix.** What a server has seen counts only until its reports have a break of 3 s, since the world may go on in such a break, and the directory be put back.
For 5 s after a break, its word that it is ready or owns regions doesn't count for this either: it may not have found out yet (`Reporter::is_just_back`).
The test is `nor_does_one_that_was_frozen`, in the same file. The cost is that a new name also waits, while regions are stopped and a server is silent, if the directory has been down since they stopped.
