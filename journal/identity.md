# One identity for a cluster

## Problem

Servers tried to work out which of two histories of a world was the true one. They kept notes of changes and records of when they had heard each region, and sent their whole history in every greeting.
Six bugs had been fixed there, each with another rule. Scripts on real processes then showed five more at e1bf98cf:

| what happened | the fact that was missing |
| --- | --- |
| A copy of one folder, on other ports and with an empty directory, deleted 100 live objects. | A greeting proved the secret and the folder, and a copy has both. |
| A folder from a test, which took no change and ran for 3 s, halted nine servers for good. Their metrics still said `ready 1`. | Which side was running. |
| A server with a misspelt directory filled it, and went on owning regions. | An empty directory may be a lost one, a drill's or a wrong one. |
| One new disk held unrelated writes for 6 to 11 s on 24 servers. A restart of 64 sent 4.8 GB of greetings. | Each of N notes sent a history of size N over N² links. |
| Two servers that had run for 15 s without their volumes could never both return. | In which regions a replaced folder is out of date. |

## Choice

The directory is the only judge, and the operator says which directory that is. [The guide](../docs/operating/drill.md) has the rules.

**One chain of identities.** The plan had an identity that a restore changes, and a separate check that each recovery is listed. But a recovery is just another point at which a cluster may part from a copy of itself.
So both draw a new identity, and the ledger keeps the chain. One comparison then decides a link, and one lookup a folder. An old ledger's recoveries already had random ids, which become its chain.

**Telling a copy from its original.** These were weighed on paper.

| design | verdict |
| --- | --- |
| The identity and the sender's address in the greeting, as planned | A copy of the directory has the same identity, and a cloned machine claims the same address. |
| A token for each start, listed in the ledger | No server could restart while the directory is down. A restart of all makes N edits that N servers read, each of size N. |
| The TCP source address | Wrong behind a proxy, a tunnel or NAT. |
| **Dial the listed address, and compare the process's random number** | Chosen. It needs no directory, and costs at most one more handshake for each pair of processes. |

The dial back is a connection of its own, which closes after the greeting. As an ordinary link it would have overtaken the live one each time that a copy called.

**A move renews the identity too**, unless most servers stayed. That gives a drill with a copied directory an identity of its own, with no command.
Renewing at every move was simpler, but where addresses change with each restart, a directory's backup would never be usable, and a server that had missed one move couldn't restart without the directory.

**A fork stops the copy that has no vote.** No vote outlives its process, so a voter was taken in by a running group. We first meant to stop whichever server finds the fork. But it is found at the copy that has committed more, which is usually the live one.

**An empty directory doesn't stop a server from starting.** Waiting was simpler, but a crash between the loss and the command would then have kept a server out.
It runs on its folder, and halts only if a peer that has let it in has a directory that holds the ledger.

**Late mounts.** A successor reports the regions of which it has no copy, and the ledger keeps those that no successor ever had. The replaced folder is not out of date in them.
Listing the regions that a successor *did* hold would have stayed in the ledger for good. This list shrinks to nothing.

## Where the plan had to change

- **A peer's word can't be ignored altogether.** Three servers whose copies a recovery passed over return while the directory is down. Refused by the others, they would restart their region among themselves, and acknowledge changes that are then lost.
  So a server with no directory waits for it when it finds a later identity at a listed address. One that its directory has confirmed heeds only another such. The price: after a power cut, with the directory down, one stray folder makes all wait until the directory is up.
- **Not every old directory needs the command.** If the identity is the same, a running server that this very directory confirmed puts the lost edits back. After a power cut the coordinator takes the servers in again under their ids.
- **We dropped the restart after a recovery that came to nothing**, since it rested on the notes. Its test on real processes failed, so it is back, on other evidence (`unused_recoveries.rs`): the folder that took the order has the recovery's identity, and still a copy from before.
- **Halting every folder whose ledger gives an id to another name** seemed safe. A test showed that a stale majority with one newcomer then halts all the true servers. Now only the server whose own id is taken halts.
- **Links were not the only way into the live world.** A drill's servers named the live ones to their clients as fallbacks, and `export` and `import` dialled every address in the ledger. Now both use only servers that have reported to this directory.

## Evidence

**Size of the cluster.** Release builds as processes on one busy machine of 32 cores, with 1,024 regions and a write to each owner every 100 ms. The rows for 16 and 32 are single runs, and that for 64 is three.
The old version was not run in turn with these; its figures are those above.

| servers | slowest other write: calm | with one new disk | with the directory lost and restored | restart of all, until every region took a write | bytes between servers by then |
| --- | --- | --- | --- | --- | --- |
| 16 | 41 ms | 41 ms | 41 ms | 1.3 s | 10 MB |
| 32 | 42 ms | 42 ms | 58 ms | 1.5 s | 18 MB |
| 64 | 68 to 95 ms | 62 to 81 ms | 82 to 122 ms | 1.8 to 2.8 s | 43 to 49 MB |

A greeting is now under 128 bytes. Dropping the notes ended its repeats. Dropping its list of every server's folder removed another cube, which we had not expected. The two were not measured apart.

**Size of the ledger.** With 128 × 128 regions and 1,000 servers with names of 49 characters it is 713 kB when new, and 1.13 MB with the chain full and every region recovered. The coordinator's key is 77 kB with all servers silent
(`member/tests/sizes.rs`). An etcd with its defaults took a value of 1.13 MB, and refused one of 1.6 MB.

**Random plays.** `member/tests/drills.rs` plays drills, restores, recoveries and stray folders in virtual time. It has no logs or links, and no wall clock, since no rule reads one now.
3,000 seeds pass. Seed 241 first failed for a fault of the test's store, which gave revisions twice after it was copied.
On real processes, 15 plays of eight steps added wrong clocks, power cuts, tests in place, and copies that claimed their originals' addresses. No acknowledged object was lost, no drill's object came into the world, and no live server stayed halted.

**A drill beside a world under load.** Two drills ran during `meridian bench city --side 2 --servers 3 --seconds 40`, one with a copy of the directory. No promise was broken, and the oldest state was 153 ms.

**An embedded directory forgot the reports when it restarted**, and with them the generation by which an old copy at a new address is refused. It now saves them every 5 s, and offers them after a restart under other keys, which only that check reads.
Loading them as ordinary reports, as etcd has them, was shorter. But every reader of reports would then have had to doubt them, and a drill's copy of the directory would list the live servers' addresses as its own.

## Tests that changed

The tests of notes, sightings, disputes and clocks went with their code. Those that empty the directory now also run the command, as does the audit's `LostDirectory`.
Those that expected all servers to halt now expect the newcomer alone to, and check the same objects. Three ask something else:

- A stale majority with an equally old directory, while regions are stopped, can give a newcomer the id of a server that is off. The newcomer used to give way. Now the returning server halts, with its data.
- A directory from before the world grew no longer gets the later placement back from a folder. The test asks for the same servers and three copies.
- The test of an old release's unlisted recovery takes the live folder's ledger, since its own is now refused before its log is looked at.

## Limits

- A drill at the live addresses with a copy of the directory keeps the live identity, so only a fork gives its folders away. A region whose live log hasn't grown at all since the copy has not forked.
- Every server must be able to dial every other. After a restart, a pair that can dial only one way has no direct link.
- A server whose directory never answers can't tell a misspelt address from an outage. It runs on, and `DirectoryUnreachable` fires.
