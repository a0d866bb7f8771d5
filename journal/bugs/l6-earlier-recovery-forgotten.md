# L6. An earlier forced recovery is forgotten

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

## How it showed

1. Recovery was forced on one server of three, which then took changes and failed. The other two were repaired. `recover --if-safe` said that nothing could be lost, and undid those changes.
2. With the directory emptied in between, the second recovery got no higher a number than the first. When the first server returned, it overruled the second.
3. A region was started empty, and its old servers returned while the directory was down. They restarted their own copy and acknowledged changes. Some mirrors followed that copy, and never went back.

## Cause

Only the copies that had been through a recovery knew of it. And a mirror chose between owners by their stamps alone.

## Fix

The ledger lists every forced recovery for good (`placement/src/history.rs`). The list is in every map and every greeting, and a greeting is sent again when the list grows.
A server saves what it hears, and gives it to a directory that lacks it.

- A copy whose lineage is below its region's last recovery is *passed over*. It gives up its vote and its lead, follows nobody of its own lineage, and never restarts the region unasked. `recover` says that it can lose changes.
- If neither of two lists extends the other, the servers get no links. One side halts with all its copies, or both do, and the status says what to do. [L15](l15-the-wrong-history-stands.md) has the rule.
  Merging the two was rejected: both sides have acknowledged changes, and each region's census has taken in its own side's lineages.
- A server that puts the ledger back notes that nobody has been heard since. While any of those servers is silent, `--if-safe` refuses, since that server may know of a recovery.
- A mirror ignores an owner whose lineage is below one that it has heard of, and leaves its owner when it hears of a higher one.

An attack on this fix found two more ways to lose data.

- The server on which recovery had been forced was lost with the directory, and replaced by an empty one. The regions restarted by themselves, so there was no second recovery to contradict the first.
  When the old machine booted, its longer list stopped every region. The first repairs went by counts and clocks, and one lost data in its turn.
  Now the history notes that the others have taken changes, so the old recovery no longer passes them over.
  And a folder on which recovery is forced keeps its name against any replacement that it didn't know of.
- A recovery that an earlier release carried out was in no list. Owners now report their lineages, and the history takes those in.
  At first an overruled side's last reports got its lineages into the history that stood, which stopped the good copies. A report now says where its server's history ends, and counts only if the ledger has all of that.

## Tests

`a_recovery_that_would_undo_an_earlier_one_is_not_called_safe` on real processes. `orders.rs` in the directory, two stories of copies that were passed over in replication,
two tests of greetings in `server/src/peers/tests.rs`, and the last two tests of the mirror.

## Costs and limits

- The directory's records are in format 2, and the links in format 13.
- After a power cut that takes a server *and* the directory's disk, recovery needs `--accept-loss`, though nothing is lost unless one was forced before.
- If the directory is put back from a backup, and every server that knew of a recovery is unreachable, nobody can allow for it. `--if-safe` says so.
  The same goes for a region that was started empty on a server that is off: if its old servers return meanwhile, and take changes, all halt when that server is back.
- A recovery that an earlier release carried out is known only once the region has run under this one, or while its order is still in the ledger.
