# An operator's mistakes against the cluster's identity

## What was read and run

The code behind [one identity for a cluster](identity.md) was read afresh: the member, the reporter, the coordinator, the restore, the gate and the forks.
Mistakes were then played on one to five real servers, some with etcd too. A client created objects throughout, and an export was compared with what had been acknowledged.

## What broke

| mistake | what happened | the fact that was missing |
| --- | --- | --- |
| Copies of two folders are pointed at the live directory while their originals restart, and the third server has lagged. | The copies took the names. 154 acknowledged objects were gone, and the status was clean. | Whether a folder at a new address is the one that last ran. |
| A drill runs at the address of a stopped server, and the live directory then goes down. | Every live server halted. | Whether a later identity came from a recovery or from a restore. |
| etcd is put back to before a rolling move, while the servers run. | All three fell silent, in one run of two. In virtual time, the coordinator takes the old reports for new ones and lists the old addresses, and the servers exit as replaced. | That a report's revision had gone down. |
| A clone with its original's address starts while that is paused. Or a replaced server is the first to report to an empty directory. | The true server exited, and the one that nobody links with kept the name. | Which of the two is ready. |
| After a power cut the directory starts before its volume is mounted, and is started again. | A healthy server halted, since a peer had read the ledger a moment earlier. | That the difference must last. |
| `up` is given a folder from a copy of its world. | It waited for 120 s, and then blamed another server. | It never asked whether one had halted. |

Each has a test that failed before its fix.

## Telling an old copy from a folder that has moved

These were weighed on paper.

| design | verdict |
| --- | --- |
| A longer silence than 3 s | A supervisor restarts the copy until an outage is long enough. |
| The revision of the folder's ledger | It stands still for days. |
| The log's positions | A server takes its name before it opens its log, and a report would need one for each region. |
| Let it in as an outdated folder, one at a time | The copy would still turn out a paused original. An empty folder replaces a lost server just as well. |
| A counter that isn't synced | After a power cut, the true folder would be refused. |
| **A counter that is synced each second, and only then reported** | Chosen. It costs a write of 21 bytes and one `fdatasync` a second, on a thread of its own. |

Its price: a drill whose copy of etcd is later than its folders is refused, and is told to use an empty directory. Nothing tells that case from the live directory with its servers off.

A running server now ignores a peer from another restore. Its price: if an operator restores a second directory and forces recovery while the missing servers still run, those go on until they reach that directory. To them it looks just like a drill.
And a server with a misspelt directory now takes part for 5 s before it halts.

## What held

- `restore-directory` under load, twice in a row, twice at once, and killed at three moments. No gap between acknowledgements was over 80 ms. The loser of two at once gave a wrong reason, which is changed.
- Drills of one and two servers with a copied directory and a forced recovery. Their folders halted alone in the live world.
- Folders that e1bf98cf had tested or recovered, started in the upgraded world while it ran. So it does no harm there that every history includes the first identity.
- Rolling moves of one, two and three servers, and a move of all at once. With one or two, each move renews the identity, so an older directory needs the command.
- A forced recovery of two servers in five while the other regions took writes.

## What remains

- **A test in place, and then a cold start with one of its folders.** The world is off, copies run at its addresses under its identity, and one of them is left among the true folders. The test's 30 deletions reached the world, and nothing halted. e1bf98cf does the same.
  The logs haven't forked: this is just what two old disks and one current one look like. A new identity at each start of all servers would catch it, but a directory's backup would then need the command after any power cut. It was later fixed as [L35](bugs/l35-tested-folder-deletes-live-objects.md).
- An embedded directory keeps no reports over a restart. If a server has been off since then, an old copy of it can still take its name.
- A healthy server that can't reach the directory during a forced recovery halts until it can. It then went on by itself, and nothing was lost.
- **Not traced.** A script pauses three of four servers for 10 s while a drain is undone. Once, one of them refused connections 20 s after waking, so it had ended or halted. Its log was overwritten. 115 more runs of the same program did not repeat it.
- After a power cut with the directory down, one stray folder makes all wait. Counting heads is no cure: three servers that a recovery on a fourth gave up are a majority too.

## The tests that the new design changed

- `histories.rs`, `orders.rs`, `faults.rs` and the audit's lost directory add the command, or expect one halt in place of all. They check the same objects, and are as strict.
- `so_it_does_if_the_directory_has_forgotten_the_replacement` had swapped its empty directory for an old one. The empty one is a test again, and it failed: see the fourth row above.
- Two in `names.rs` ask less, as the design's entry says: a returning server may lose its id to a newcomer, and a placement may differ. Both follow from letting no folder overrule the directory, and neither deletes data.
- `drill_of` in `drills.rs` now copies a whole folder and not just its ledger, since a folder has a generation. Its checks are the same.
