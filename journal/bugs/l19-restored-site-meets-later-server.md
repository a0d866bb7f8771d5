# L19. A site that was restored from a backup takes a later server's copy for its own

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

## How it showed

Three servers and their directory were restored from a backup, and took changes. Then a fourth server was switched on, which had joined the first world after the backup. It was admitted.
At the next failover to it, that region silently became the first world's. On real processes, 26 of 100 acknowledged objects were gone, and nothing was set aside.

One disk was enough to do the same. A backup was started apart from the live world, as a test, and one of its folders later replaced a dead disk. At the next power cut its log outranked both true ones, and all 100 objects were gone.

## The cause

Raft assumes that a term and an index name one entry, and that a higher term means a better log. Both fail once two groups have gone on from one backup. Each restart leapt by 1,000 terms, so both groups used the same terms, and their logs passed for a match.
Where the terms differed, one log simply overwrote the other. The [histories](l15-the-wrong-history-stands.md) can't show this, since a world that has just run on leaves no trace in its history.

## The fix

The logs themselves now show it. The rule is in `replication/src/replica/fork.rs`.

- A restart leaps by a random number of terms, so two groups never write in the same ones. A leader also leaps past a term that it hears of from a learner, which may have it from the other group.
- A snapshot remembers the positions on either side of each leap that it covers.
- Every message says how far its sender has committed. All committed positions of a region lie in one log, where terms rise with indexes. If the sender's can't lie in the receiver's log, the two have *forked*, and the message is ignored.
- The server then opens a dispute, as for two histories. All servers halt with their copies untouched, and the status names the region and the two servers, and [says how to keep either side](../../docs/operating/drill.md#a-server-that-has-halted).

The test can't fail in a healthy world, because it compares only what Raft has committed. Of two forked copies, the one that has committed more always notices, and it does so before it has sent anything that could change the other.

A recovery that was *forced* during the test of a backup needs a rule of its own, which is [L22](l22-recovery-from-a-test-of-a-backup.md).

We didn't make two histories contradict each other whenever each has a note that the other lacks. That misses every case in which one side never restarted, and healthy owners can each make a note of one run.

## Tests

- `replication/src/tests/forks.rs` has the case with and without restarts of the first world. Its random faults put back any number of disks, from any moments, again and again. No copy may be taken for a match, overwritten or dismissed by the other side, and every fork must be reported.
  They found that a lone voter's provisional restart could still dismiss a forked copy.
- The other random faults, and every run of the simulator, now fail if a fork is ever reported.
- `cli/tests/operating/histories.rs` has the restored site on real processes.

## The cost

- The log is in format 4, and still reads formats 2 and 3. A snapshot has about 20 bytes more for each of its region's last 256 restarts. A message between replicas has 3 to 10 bytes more, and each term in it takes up to 3 more after a restart.
- A single folder from a test of a backup stops the whole world until the operator has moved it aside, though two good copies are left. The servers can't tell it from the one true server in a restored site.

## What can't be helped

- **A last entry that no disk knows to be committed.** If that is all that a later server has beyond the backup, its disk is just like one whose leader died before the entry was committed. Raft must overwrite those.
- A fork isn't sure to be seen if it is over 256 restarts old, or if an earlier release made both of its sides.
