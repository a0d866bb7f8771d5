# Floors name their history

**The problem.** A site that is put back gives out the same versions and stamps again. A viewer that has seen the first ones must be closed, and one that has only sat through a crash must not. To the servers both are a start on old folders, so only the logs can tell, and only if the floor says what to look for. [The guess by clocks](bugs/w47-resumed-session-keeps-undone-states.md) was [wrong both ways](bugs/w304-a-floor-does-not-name-its-history.md).

**The choice.** An owner's first entry draws a random name for its *stint*. A region keeps its last 32, with where each ended, and tells every mirror. A *milestone* is a region, a stint and a stamp, and means one entry in any history. A floor has:

1. The newest entry that its mirror has had. A site is put back to one moment, so if that one stands, all do.
2. The newest entry of the avatar's region, or of the runner-up if that is the same or over 2 s newer. It decides when the first one's region has stopped, or may have lost it in a recovery. A quiet region with viewers is asked to commit when it is 2 s behind the others. A stopped region's milestone stays in the floor until that region has spoken.
3. A stamp since which every region has had an entry. A region whose log passes over all the time from there to the floor proves a restore. This never proves that a floor is good, so a wrong clock can't mislead it.

A mirror also trusts any stint that has fed it, since no site is put back under a running process. So viewers outlast a lossy recovery on the servers that have.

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

- A viewer that saw entries which a lossy recovery has lost is closed if both its milestones are among them, and its server has started since. That is just what a restore looks like, and what it is told is true.
- So is one whose two regions have each changed owner 32 times since its last frame, on a server that has started since.
- If the first milestone's region is stopped or has lost entries, a copy from the last 2 s before the viewer's last frame can go unnoticed until that region runs, or for good if it has lost them.
- An entry that was still being committed as the copy was taken can go unnoticed, if the viewer's last frame came before any later entry.
- A floor of 0.3.0 names nothing, and is believed.
- Machines that are put back with their memory go on in the same stints. The guide has the servers stopped first.

## The false close after a lossy recovery

**If every server has started since, no floor of bounded size can tell.** Take a viewer whose floor names two regions, and two pasts. In one, a power cut lost those regions' last entries, and a third region was quiet. In the other, the viewer also saw a change in the third, and then the whole site was put back to before all three, with the same two regions recovered.
The disks are the same in both, and so is the floor. Resuming is right in the first, and leaves an undone state in the second. Naming the third region only moves the example to a fourth. So the viewer is closed.

**If some server has kept running, it could vouch**, and today only its own mirror does. Two ways were worked out, and neither was built.

- *Believe any region whose stint spans the floor's stamp.* A restore with clocks that went back makes such a stint too. That trades a needless login for a wrong state.
- *Have the recovery say that its process had followed the lost stint.* This looks sound. The host would have to know that a live leader told it of that stint, and not its own disk, and `replication` doesn't say which.
