# Floors name their history

**The problem.** A site that is put back gives out the same versions and stamps again. A viewer that has seen the first ones must be closed, and one that has only sat through a crash must not. To the servers both are a start on old folders, so only the logs can tell, and only if the floor says what to look for. [The guess by clocks](bugs/w47-resumed-session-keeps-undone-states.md) was [wrong both ways](bugs/w304-a-floor-does-not-name-its-history.md).

**The choice.** An owner's first entry draws a random name for its *stint*. A region keeps its last 32, with where each ended, and tells every mirror. A *milestone* is a region, a stint and a stamp, and means one entry in any history. A floor has:

1. The newest entry that its mirror has had. A site is put back to one moment, so if that one stands, all do.
2. The newest entry of the avatar's region, or of the runner-up if that is the same or over 2 s newer. It decides when the first one's region has stopped. A quiet region with viewers is asked to commit when it is 2 s behind the others. A stopped region's milestone stays in the floor until that region has spoken.
3. A stamp since which every region has had an entry. A region whose log passes over all the time from there to the floor proves a restore. This never proves that a floor is good, so a wrong clock can't mislead it.

A mirror also trusts any stint that has fed it, since no site is put back under a running process. So viewers outlast a lossy recovery on the servers that have, and [on any that can ask one of those](#a-lost-entry-needs-a-witness).

## The rivals

| option | floor | why not |
| --- | --- | --- |
| The guess by clocks | 26 bytes | Wrong both ways |
| One milestone | about 30 | After a power cut that keeps two of six servers away, four regions in five wait. Their viewers' neighbours would wait too, or be closed |
| Two milestones | 38 | Built first. With both regions stopped, a viewer of a restored site got no frames, and no close either. Two tests on real processes hung, so the third part was added |
| A milestone for each region | 8 for each | Exact, but a frame of a large world would be mostly floor |
| One name for each run of the whole site | about 30 | Argued only. Servers that start apart must merge their names, and a region can still not vouch for a stopped one's last entry |
| A new floor with each private notice, and no frame | | The protocol says that a floor belongs to a frame. An empty frame needs no change in any client, and replaces the polls' check for a lost notice |

## The cost

A floor has 40 bytes, where 0.3.0's had 26, as a viewer on three real servers received them. That is 140 bytes a second more at ten frames a second. After an hour the third part takes one or two bytes more.
A region's stints take up to 640 bytes, in its snapshot and once for each mirror at each change of owner. A change of private properties takes an empty frame if nothing else has changed. A quiet region with viewers makes at most one entry in 2 s, and none while the whole world is quiet.

## What is left

- A viewer whose newest entry a lossy recovery has lost is closed, unless a server that had it is still running. That is just what a restore looks like, and what it is told is true.
- So is one whose newest entry's region has changed owner 32 times since its last frame, if every server has started since.
- If the first milestone's region is stopped, a copy from the last 2 s before the viewer's last frame goes unnoticed until that region runs. [No floor can prevent that](#beside-a-stopped-region).
- An entry that was still being committed as the copy was taken can go unnoticed, if the viewer's last frame came before any later entry.
- A floor of 0.3.0 names nothing, and is believed.
- Machines that are put back with their memory go on in the same stints. The guide has the servers stopped first.

## A lost entry needs a witness

**If every server has started since, no floor of bounded size can tell.** Take a viewer whose floor names two regions, and two pasts. In one, a power cut lost the first region's last entries, and a third region was quiet. In the other, the viewer also saw a change in the third, and then the whole site was put back to before both, with the same region recovered.
The disks are the same in both, and so is the floor. Resuming is right in the first, and leaves an undone state in the second. Naming the third region only moves the example to a fourth. So the viewer is closed.

At first it resumed if its second milestone stood, which left such a state for good. And it was closed if both were lost, though some other server had been running all along.

**Now the servers are asked** (`feed/src/witnesses.rs`). Each mirror tells its own server's publisher which stints have fed it. A mirror whose region lacks an entry after a lossy recovery asks every publisher about that stint, for a second. One yes is enough, since no site is put back under a running process. With none, the viewer is closed, whatever its second milestone says.
An entry of a stopped region is asked about too, and any server that has it [on its disk](bugs/h370-no-frames-beside-two-stopped-regions.md) is a witness as well.

| other option | why not |
| --- | --- |
| Believe any region whose stint spans the floor's stamp | A restore with clocks that went back makes such a stint too |
| Have the recovery say that its process had followed the lost stint | The host would have to know that a live leader told it of that stint, and not its own disk. `replication` doesn't say which |
| Have mirrors announce their feeders when a region stops | After a cut, each server would tell every other of up to a thousand regions |

The tests are the last two in `feed/tests/handover.rs`. It costs one message within the process at each change of owner, and a needless login after a lossy recovery if every server has started since. A process that has slept through a restore may vouch wrongly, but only for an entry whose region is then stopped, or recovered with losses.

## Beside a stopped region

The same two pasts, with the first region stopped and its last entries only on servers that are away, also leave the same disks and the same floor. In the first the viewer must resume, since a stopped region may not hold up the others' viewers. In the second it must not. So one of two promises has to give, and the viewer is closed only once that region runs. A test of `History` is expected to fail.

Naming the runner-up as a third milestone would be exact unless its region is stopped too. That takes about 8 more bytes in each frame and leaves the case open, so it was not built.
