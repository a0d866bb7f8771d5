# L22. A recovery that was forced in a test of a backup passes over the live world

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

## How it showed

One server's backup was started apart from the live world, as a test, and needed `recover --accept-loss`. Later that folder replaced a dead disk of the live world.
The two true copies of every region were set aside. All 100 objects that had been acknowledged since the backup were gone, and the status showed no problem.

## The cause

A recovery passes over every other copy, unless that side has [a note](l15-the-wrong-history-stands.md) of changes that the recovery's side lacks. Notes are made after restarts, and a world that has simply run on makes none.
So the live copies looked just like those of servers that had died before a true recovery. [The logs' test for forks](l19-restored-site-meets-later-server.md) can't help, since a true recovery forks the log on purpose.

## The fix

A recovery is ordered on the word that the missing servers are off. Servers now keep the evidence that they weren't (`directory/src/sightings.rs`).

- A recovery lists the time at which its regions were found stopped.
- Each server keeps a small file, `sightings.json`. For each of its processes, that says when it began to hear regions, and when it last heard each.
- A process that was up at the time of a recovery, and heard one of its regions over 2 s later without knowing of it, *disproves* the recovery. The server then makes a note for that region before it compares the two histories, and gives the other side no link.
- The usual rule does the rest. The tested folder halts alone if it took no change. Otherwise all servers halt with their copies, and the operator chooses.

It makes no difference whether the recovery comes through the directory or from a peer, or whether the live world has restarted since. The same rule catches a recovery that is forced while the missing servers run on behind a partition.

The evidence also outlasts the disks that made it. At first it didn't, and an idle world whose three disks had been emptied in turn still had 100 of 100 objects set aside.
Now each server's reports carry a summary of its sightings, in which processes that overlapped count as one. A server inherits the others' summaries when it starts, and whenever a drain begins. A new folder also gets that of the folder which it replaces.
It inherits only from reports whose recoveries it has saved itself. Otherwise it would take what they heard of a recovered region to disprove that very recovery.

Servers that were really off disprove nothing, even if they have run again since. Three things keep a true recovery from being doubted.

- All times are those of the cluster's middle clock.
- A server whose clock has gone back into its own sightings lists no time for a recovery. Only [a server that still hears the region](l25-wrong-clocks-hide-a-test.md) disproves that one.
- A process that was paused, or whose machine was suspended, notes nothing for 2 s, since it still seems to hear regions that have stopped.

Our first fix had the tested folder's server ask the directory which regions were running, just before it joined. It failed whenever the folder came in a power cut, or while the directory was down.
We didn't use the stamps in the regions' logs. They are read only after a server has saved the directory's history, and one fast clock keeps them ahead for hours.
Nor does a replaced folder make a note by itself. Servers that were really off, and had a disk replaced before they heard of a true recovery, would then stop the world.

## Tests

- `directory/src/member/tests/drills.rs` has the case in virtual time, with restarts, replaced disks, a drain, and a directory that is lost or down. It also has the true recoveries that must stand: with the chosen server's clock wrong by seconds or by a day, and with the missing servers back on their own disks or on empty ones.
- `server/src/peers/tests.rs` shows that no lane takes such a recovery in.
- `cli/tests/operating/histories.rs` has it on real processes, also with a power cut and no directory.
- We also emptied all three disks in turn on real processes, before the tested folder came. It halted alone, and all 100 objects stayed, also when it came in a power cut.

## The cost

- Each server writes over that file four times a second, and never waits for the disk. It has about 70 bytes for each of the 64 longest processes.
- Servers that were declared dead, but run on or wake out of reach for over 2 s, now stop the world on their return if the recovered side has taken changes. They do so even if they have taken none themselves.
- A report is longer by about 70 bytes for each time that the whole world has been off, up to 16. Each server reads all reports once when it starts, and once for each drain.
- A summary says less than the sightings do. It ends a process's evidence where the first region fell silent for good, and leaves out a process if there are over 16 regions that it never heard. It has only the 16 longest stretches.
- If the tested folder's name has since gone to another folder, it halts without taking the name back. It reports under a key of its own, which stays in the directory, and the status shows that report while the other folder is silent.
- A server that has neither seen nor inherited the time of the test has no evidence. It may take the recovery from the directory in the moment before the others object, and then halts with the tested folder. It keeps its copies.

At first a server passed on even a sighting that a wrong clock had put in the future. Its heirs then listed no time for a recovery, and so a tested one stood. Such sightings are no longer passed on.
A server that stops *while* most clocks are ahead still keeps one. While the true time lies within that sighting, the server lists no time for a recovery, and [may doubt a true one](#what-cant-be-helped).

## What can't be helped

Take two stories. In the first, server 0 dies at noon and the others at one. Server 0 is repaired, and recovery is forced on it at two. In the second, server 0 is backed up at noon, the whole site is switched off at one, and the backup is tested at two.
When the three folders meet at three, they hold the same bytes in both stories. In the first the operator has given up that hour's changes, and the world must go on. So it does in both, as `inherited_lives_do_not_bridge_the_time_when_all_were_off` shows in `drills.rs`.
Halting in both would turn every loss that an operator has accepted into an outage, whenever a missing server came back.

A wrong clock can turn either story into the other in the same way. If the test's clock reads three when it is half past twelve, its recovery stands. If server 0's reads half past twelve when it is two, a true recovery is doubted, which halts servers and loses nothing.
So is one that is forced after most clocks have leapt ahead, if the missing servers died before the clocks were set right. Their sightings then cover the whole leap. They can't leave it out, since machines that are suspended see just the same leap, and those may have run on after a test and taken changes.
Two tests in `drills.rs` show this. One plays both stories, and finds the same sightings on every disk. The other, `a_true_recovery_stands_after_most_clocks_were_ahead`, is expected to fail.

A recovery also stands if it lists no time and the live servers have stopped, or if the live world lost its power within half a minute of it, before its sightings were on disk. So it does if every disk that saw it is gone, and no other server has inherited from them. Whenever one stands, the other copies are kept for `meridian salvage`, and the status counts them.
