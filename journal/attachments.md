# Attachments

A ship of 200 parts was 200 changes for each step, and its riders saw it from wherever their own last move had arrived. So an object may now hang from
another. [The guide](../docs/building/attachments.md) has the rules. This page says why they are kept as they are.

The hard part is that the promises are made for each id: one record, one owner, one chain of versions, and receipts that go where the record goes. An attachment is
a fact about two ids, which may be in two regions, and either may be moving, deleted or attached to the other meanwhile.

## Attaching across regions

| option | what it needs | why not |
| --- | --- | --- |
| Two-phase commit: lock the parent, then move the child | Locks in two logs, a coordinator, and timeouts | A locked vehicle can't cross a border, and a stopped region would hold locks in a healthy one. A forced recovery must find and break them all |
| Attach at once, and find the parent afterwards | A way to undo | The acknowledgement would be a guess. Two such changes can make a cycle that neither region sees |
| Send only the child's own subtree to the parent | A detachment that isn't one yet | If the change is refused, its old parent may have gone, or be full. So a refusal would have had an effect |
| **Send the child's whole group with the request** | One more kind of handoff | Chosen |

The group goes through the ordinary outbox, with the request beside it. The entry that admits it has both groups, so it makes or refuses the change as if the two had always been neighbours, keeps
the receipt in the child's record, and sends each group on to where it belongs. Cycles, sizes and permissions are all judged in that one entry. Nothing is locked and nothing is undone, so failover needed no new rule.
The price was that a rider who stepped from one ship to another, over a border, sent the first ship there and back. That is why it counts as 20 messages for a player.
It also stranded the first ship if the other region stopped, so an object that already has a parent [now takes the third way](bugs/h9-bus-frozen-by-stopped-region.md).

The first two rivals were not built. The choice is model-checked in `region/tests/group_model.rs`: two writers, lost and repeated messages, and a parent that moves, is deleted, or is being attached to its own child.

## Where a child is

| option | cost of moving a root with 50 parts |
| --- | --- |
| The region keeps world places, and publishes each | One log record, but 51 events in each feed, and 51 versions or else states that change without one |
| **Regions keep offsets, and views compose** | One record and one event. Each view moves 50 entries of its index, and that is no news to any viewer |

A region keeps only a bound for each group: the largest size and the longest reach in it. Feeds go by that, so a server mirrors a group whole or not at all, and never has to ask for a parent.
That mirrors a ship's cups wherever its mast is seen. Filtering each part would save that memory, but every move of a root would then have to test them all.

The arithmetic is matrices of 24-bit fixed-point numbers, since every sum then fits a JavaScript number. Quaternions are smaller, but the wire has three angles, and those would be rounded twice.

## A frame never parts a child from its parent

Clients could have hidden a child until its parent came. That would have made the set differ from what is drawn, in every client. The server does it instead, by three rules:

- The index adds the ancestors of whatever an eye sees, before it compares the new set with the old.
- A change of parent is a restatement, which is never rationed, since the old parent may be leaving in the same frame.
- A new view is told which held objects hang from which. It leaves a parent as it is until there is news of all its held children.

## A deleted parent waits for its children's news

A child moves to another region, and then its former parent is deleted. A mirror can hear of the deletion first. It then had a child with no parent, which left every set until its own news came, 20 to 200 ms later.
Fourteen of 24,000 hostile seeds showed it, once the checker stopped taking any ancestor's deletion for a cause.

| option | why not |
| --- | --- |
| Call it a cause, as the documents did | The child was never deleted or out of sight, so the set blinks because of a handoff |
| Have the old region publish where the child will be | It doesn't know, if the child's new parent is in the other region |
| Give the child its last place in the world, with no parent | That is a state which no change made |
| **Keep the parent in the mirror until nothing hangs from it** | Chosen. A region deletes a parent only with its children or after they have left, so a child that remains always has news on its way |

The price is that the deleted parent is shown for as long as that news is late, and so for the whole outage if the child's new region stops just then. We put "no flicker" above that deadline, as the promises do.

The reverse happens too, in one seed of 30,000: a mirror gets a child's new version while it still withholds the new parent. A view that holds the child then starts again, with the child among what it has brought, and so waits for the parent.
The same is done for a late child whose former parent has gone from one private layer to another, since the index can give an object only one layer (two seeds of 100,000).

## A parent in another region doesn't carry a late child

In hostile seed 3082607, at af0f957, a region's feed stalled. The region then resized a child and deleted its parent, which detached the child. The parent's id was created again in another region, whose feed was on time.
The mirror hung the old child from the new object, 725 m from a viewer, and the child left that viewer's set for 320 ms. It had been in sight all along. A parent that is handed off after a detachment can do the same.

The checker lets only a child's last version under a parent meet later versions of that parent, and this was the version before. We could have widened that, but the promise says that a late feed is no cause for a leave. So the server was wrong.

A group is handed off whole. So if a parent's newest news is from another region than its child's, and is later, the child has left it. The view now counts such a child as unplaced, as it does one whose parent has changed layers.
A viewer that holds it starts again, and keeps both as they are until the child's news comes. The price is again that the parent stands still for that viewer while the child's feed is late.
The same holds for a child that set out with its parent, once the parent has been told of without it (hostile seed 9351463).
A child that is in mid-handoff on its own, or that has gone to another region while its parent stayed, can still be carried by its former parent. The checker allows that for its last version.

## A child waits for a parent that its writer is creating

A session may create a parent and name it without waiting. The gateway used to wait only if it found no such parent. So after a deletion and a new creation, the child could be hung on the old object,
and come off as that was deleted. Hostile seed 205695 showed it as a refusal. The gateway now holds the child until that creation is answered, whatever has the id meanwhile. That costs a round trip when both are in one region.

**The rule is that a change which names a parent doesn't leave the gateway until the outcome of that creation is final.** It is final when a region has answered, or when the client has read the gateway's own refusal.

Three earlier versions had the child search for its parent over and over meanwhile, and each left a case:

- A search that had found nothing was believed if the creation's answer overtook its own (hostile seed 1036910).
- A child that had never been sent came back from its search to a region that was only a guess, and took it for certain.
- The gateway refused the creation as `UNAVAILABLE`, which no region remembers. The child then found no parent, and its region did remember that. The client read neither answer and sent both changes to another gateway.
  So the parent was made, and the child was refused as `UNKNOWN_PARENT` (hostile seeds 2041052 and 2085067).

A child that waits now sends nothing, which removes the first two and their guards. For the third, the gateway refuses the child as it did the parent, so a client that sends the one again sends the other again too.
The child can't wait for the client to read the refusal instead, since an idle client needn't say that it has. The mirror's lead is now taken when a change first leaves, so no list of tracks that need leads is kept.

## Forced recovery

A census finds the newest record of each id, and two copies of a group may disagree about who belongs to it. Taking a group as a unit would need an order between groups, which there isn't.
So a census took every group apart, and a region joined again those pairs that it found unchanged. That lost attachments, and [has been replaced](census-of-groups.md).

## Wrong guesses

- **That versions order the pointers to a record.** A part that is carried takes no version, so its home kept a pointer that led in a circle. Records in groups now count their handoffs.
- **That two groups which look for each other would meet.** Each was sent to where the other had just been, for ever. The first cure gave the lower id another hop, and the simulator found two that were both higher. Now it goes by a hash.
  That still failed where each region was the home of the parent that had just left it, since a home gives no onward hop (`simulate 2000001000795`). So after two visits in vain, the gateway also waits at random.
- **That the checker could trace each object by itself.** An object that is attached where it is gets an offset that depends on its parent's history, and that may depend on its own. The checker now works in rounds, each narrowing the last.
- **That the checker's walks over ancestors were short.** Eight objects that have all hung from each other have 7^8 chains, and the first attack on groups kept it busy for ten minutes. The walks now remember what they have found, and give up beyond a bound.
- **That caps on speed would carry over.** A player could spin a root to throw a rider 500 m, or shuttle 100 objects over a border with each move. A turn now counts as a move, and a player's groups are small.

## What it costs

The goal was that `fleet`'s vehicles cost a third of the CPU and a fifth of the bytes of the same parts moved as loose objects. **Both were missed.**

    meridian bench WORKLOAD --side 4 --riders 0 --servers 6 --seconds 15 --witnesses 20 --seed 1903

| workload | cores | MB/s to viewers | beyond the city |
| --- | --- | --- | --- |
| `city` | 2.32 | 69 | |
| `fleet` | 6.40 | 184 | 4.07 cores, 115 MB/s |
| `fleet-loose` | 8.15 | 409 | 5.82 cores, 340 MB/s |

That is 70% of the CPU and 34% of the bytes. These are single runs at de1db69, on 32 quiet cores, and all three were valid and clean. A quarter of that world, on a busy machine and a development build, gave 81% and 31%.

Attachments remove the changes, the log records, the feed events and the updates of the parts. They don't remove what each viewer costs: every part near it is still tested each tick, and enters and leaves
as the vehicle passes. At 30 m/s a small part is in sight for a second or less, and its enter costs as much as several updates. The chassis is also seen from much farther than most parts, and its updates remain.
A profile of that smaller run shows no one thing to mend: adding ancestors to sets is 5.5% of the servers' time, carrying children in the index 5%, and hash tables about 10%. The next step would be to test a group once
for viewers who are far from it, instead of each of its parts.

## What still misses

**The whole `fleet --servers 6 --tls --links internet` has had no valid run.** With `--seconds 15 --seed 1903` on those 32 cores its servers used 15 and the bots fell behind in reading. It had 3,004 `late`, 2,544 `leaked` and
141,439 `stale`, and broke no other promise. How much of that is the bots' is not known. At `--side 2 --scale 0.1` it was clean under the plans `mixed` and `wipe`.

An attachment whose parent is itself travelling can take over 200 ms. `simulate 2000000001075` has one that is 27 ms late for that, and so had one with a distant writer.
