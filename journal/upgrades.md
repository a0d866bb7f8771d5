# When a server may convert its folder

## Problem

One server was restarted with a new release, as a trial. No peer accepted its links, but it had already converted its folder and the ledger. After that no server of the old release could start.
Every release called itself 0.1.0, and under the systemd unit the advised copy of a folder saved only a symbolic link.

## Options

All but the last were argued, and not built.

| a server is accepted when | verdict |
| --- | --- |
| a peer takes its link | Two trial servers accept each other. And a server needs its log open, and a map, before it links. |
| no older server reports | The first server to start after a full stop converts alone. |
| every listed server runs the release | One dead server blocks the upgrade. |
| an operator says so | One more step in every upgrade, even for `meridian up`. |
| **no older server reports, and most run the release** | Chosen. It adds 1.2 to 3 s to an upgrade, and two reads of the ledger to any other start. |

The wait comes before a server joins, so nothing else needs to know of it. The embedded store's own file and requests keep their old format, so that a new server can ask an old store.

`--force-upgrade` does without the majority and the directory, for a world that has lost them. It is off because it is just what leaves no way back.

We kept `DynamicUser` in the unit, since a fixed user would break installations that follow the guide. The guide's copy ends in `/.`, and a test runs that very line on a link.

## Evidence

A trial server ran for 50 s in a live world of five on etcd, of e1bf98cf and of d486b28. The ledger kept its format, and the old program then started on that folder and on another.
Without the wait, `one_upgraded_server_changes_neither_its_folder_nor_the_ledger` fails. There is now a stored world for each of formats 1 to 7, and from format 3 on one that was recovered by force.

Three servers on etcd were upgraded from c9aa2778, on one machine, while a client wrote. With a wait of 3 s its longest write took 4.3 to 4.4 s, and with 1.2 s it took 2.5 to 2.7 s, in three runs of each.

## Formats 4 and 5 never opened

We added their stored worlds only for completeness, and both made the server panic, as they do e1bf98cf. f0c12614 and c7996b70 each raised the regions' mark, and later commits went on changing fields and rules under it.
The code, and its recorded entries, had the last state of each mark. The formats are defined by the first.

| option | verdict |
| --- | --- |
| Try both layouts | Most entries parse either way, but their rules differ, so replicas could part. |
| Each mark means what its format's commit wrote | Built first, in the wrong belief that no other number tells the folders apart. Worlds of b494d73 and 78aefb7 then panicked, though 0.1.0 opens them, and so did one that 0.1.0 had already run. |
| Rewrite the marks on the disk | It needs a second way to replace a log safely, before the server has joined. |
| **Go by the format of the folder's ledger, and correct the marks as the log is read** | Chosen. That format is 1 for f0c12614 and 2 for b494d73, then 2 for c7996b70 and 3 for 78aefb7. Joining converts it, so an empty file keeps the answer. |

So each mark means what 0.1.0 took it to mean, but in two kinds of folder. c7996b70's mark 5 is replayed by the rules of format 4, and f0c12614's mark 4 by an earlier form of those, without two fields and three rules. f0c12614 recorded 469,699 entries, in its simulator and the tests of `region`.
446 differed until we also held back the sharing of receipts between refusals. Now today's code gives the same state for every one, and the test keeps about 110.

## Limits

- The wait goes by the directory's format, so that must rise whenever the folder's or the links' does.
- An older server that is paused, or cut off from the directory, counts as stopped.
- A folder whose log has an unlisted recovery is converted before it is refused.
- A folder of f0c12614 or c7996b70 on which 0.1.0 was tried has lost both numbers, even if 0.1.0 then panicked. It is read as 0.1.0 read it. Other commits under those marks were not tried.
