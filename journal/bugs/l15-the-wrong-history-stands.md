# L15. After a restore from a backup, or with a wrong clock, the wrong history can stand

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

## How it showed

Two groups of servers each acknowledged changes while the other was off. When they met, the servers guessed which group was right. We ran each of three cases on real processes.

1. A one-server world that had grown to three was restored from a backup with its directory, and was then grown onto three new servers. The side with more servers won. The true servers halted, and the world ran on without their changes.
2. The directory was put back to before a forced recovery, or was merely down, while every server that knew of the recovery was off. The old servers restarted their regions and took changes. Those were set aside when the others returned, and the status showed no problem.
3. Two forced recoveries contradicted each other, and the first operator's clock was ahead. The earlier recovery won, and the status said to empty the servers of the later one.

## The cause

The history listed recoveries and new servers, but not whether anyone had *built* on them. So it couldn't tell a group that had nothing to lose from one that had run for a month. Counts of servers and wall clocks stood in for that,
and [four holes](../breaking-the-fixes.md) came from adjusting them.

## The fix

There is now one rule, in `placement/src/history.rs`: **a history gives way only if it has nothing to lose.** No clock and no count of servers picks a side.

- A region's life is divided into *runs*. A new one begins whenever its group restarts, as after a power cut. An owner tells its peers of the first change of a run, ahead of the change itself, and they save a *note* of that in their histories.
  So every disk that has the change has the note, and a side with no note has built nothing since it restarted. The owner keeps the note once a peer of another failure domain tells it back, and in any case before it acknowledges anything.
- The first change after a forced recovery is noted in the same way. So is the first after the directory was lost or a folder was replaced, since a recovery may have been forgotten then.
- Two histories contradict each other if each has a recovery that the other lacks, or if they gave one server id to different folders. They now also do if one has recovered a region, and the other has a note for that region which the first lacks. That is case 2.
- If only one side has something to lose, the other halts. If both have, they are in *dispute*. That is written into the directory, and every server halts with all its copies. The status names both sides, and [says how to keep either](../../docs/operating/drill.md#a-server-that-has-halted).
  No server saves the dispute, so emptying the directory ends it, and no new command is needed.
- A side that has run with new servers of its own always has something to lose, even with no note. Those servers may hold changes from between the backup and their own arrival.

In one case the operator has chosen already. After a directory has lost its ledger, `recover` warns that each silent server "may have gone on from a forced recovery that nobody else knows of", and needs `--accept-loss`.
If that server then turns up with just such a recovery, it alone halts. The order counts only while the directory that took it has lost nothing, since that is what shows it to be the later one. It doesn't count against a side that has such an order too.
Once the two have met, the history says for good which was given up.

An attack on the first version found five holes, each on real processes.

- Notes were compared by how often the region had restarted, and a restored world counts the same numbers again. Each note now has a random id.
- An owner that was cut off saved the note of a change that was never acknowledged, and stopped the healthy world on its return. That is why it now waits for a peer.
- So did a rack that was cut off, since the owner's neighbour took the note. That is why the peer must be in another domain.
- The servers that gave way were told to empty their folders, though they may have the only copies of some regions. They are now told to wait until every region runs, and what to do otherwise.
- A server that had been given up started a dispute when the directory was next lost.

A later attack found a sixth. A note was made only if the region had restarted *more* often than at the last one. If the servers were restored and the directory wasn't, the last note could be of a past with more restarts, and no more were made.
A recovery from elsewhere then set 100 of 100 acknowledged objects aside. Now any run that differs from the last note's gets a note.

## Tests

- `cli/tests/operating/histories.rs` has the three cases on real processes, each with the way out.
- `directory/src/member/tests/disputes.rs` has their variants in virtual time, and ledgers of format 2.
- `placement/tests/history.rs` has the past with more restarts. It also plays 20,000 random stories of restores, restarts, changes, recoveries and meetings. A change may leave the world only through a recovery whose side had heard of its run. Servers may stop only if both sides have something to lose.

## The cost

- The directory's records are in format 3, and the links in format 14. Format 2 had no notes, so its recoveries count as built on.
- Each new note makes every server's host thread wait for one small file to be synced. There is at most about one for each server, and the ledger keeps 20 bytes of each for good. They come after a restart of regions, a recovery, a lost directory or a replaced folder. An ordinary failover has none.
- Where the servers used to guess, the whole world now stops, also when the guess would have been right. A restored one-server world that has taken in a new server stops the true world on meeting it, even if it took no change.
- A note covers all the regions that its server owns. Servers of two domains that are cut off together, just as the first change since a restart comes, can keep a note of a change that was never acknowledged. If recovery is then forced without them, their return starts a dispute without need.

## What can't be helped

Both groups may acknowledge changes before they meet. Take servers that start with their directory after a power cut, and hear from nobody who knows of a recovery. In one story there never was a recovery, and they must serve.
In the other there was one, but all that knew of it is off, or was put back from a backup. Every disk that runs, and every message, is the same in both stories. So they serve in both.

For the same reason a dispute is forgotten if the directory is emptied, or is down, and only one side is started. That side then serves until it meets the other again.

In two more cases one side's changes are set aside with no dispute. Every copy is kept for `meridian salvage`, and the status counts those copies, and says that they may hold acknowledged changes.

- **Servers that an operator declared dead had only hung.** They stop as soon as they reach the directory or any server that knows of the recovery. If they run out of reach for over 2 s first, [they disprove the recovery](l22-recovery-from-a-test-of-a-backup.md).
- **[An old disk of a one-server world](l1-old-disk-rolls-world-back.md) serves alone**, since it looks just like a world that never grew. It then gives way to the copies that prove it old. One of the two sides must, and a single old disk may not stop a healthy world.

Two halts that lose nothing remain, as the price of this rule.

- A note can outlive a change that was never acknowledged. If two servers save a change and die before the answer has left, their disks are just as they would be had it left. So no rule can avoid every such dispute. Ours also has some where a server that isn't one of the region's voters took the note.
- A restored one-server world that has grown and taken no change has the same history as a true one that took changes after the backup, restarted and then grew. Only their logs differ, and servers with one id on two folders can't be linked to compare those. We left that to the operator.

Two groups with no recovery on either side are found out by their logs, which is [L19](l19-restored-site-meets-later-server.md).
