# An event is a change that takes no version

## Problem

Each event must arrive at most once and in its emitter's order, whatever fails. In normal time none may be missed, though the emitter
crosses a border and the viewer changes server. Nothing else in the system had to arrive: feeds and frames skip versions freely, and two
regions' feeds reach a mirror in either order.

## Options

How an event gets to the mirrors:

1. **Around the log**, from the writer's server to the mirrors. It saves a commit, about 10 ms of the 250. But permission, control and the emitter's
   place are known only to its region, and retries and order across a failover would need a second mechanism.
2. **As state.** Each event takes a version, and the object holds its last few. Nothing new is carried, but every line of chat sends the whole
   tail to each mirror, fails other writers' guarded changes, and is there for reads and latecomers.
3. **Through the log, with no version.** It has a receipt like any change, and goes out beside the feed's changes.

How a mirror keeps order when the emitter crosses a border:

4. **Take what comes**, and drop an event that a later one has overtaken.
5. **Hold the later one back**, until the old region's feed has passed its stamp. Then a dead region silences objects that have left it.
6. **Repeat.** A record carries its last second of events, and the region that takes it over says them again. So does a snapshot.

How a new view knows what the last one sent:

7. **The floor.** Everything below the client's floor counts as sent. But the old mirror may have been behind on one region.
8. **A list**, passed on with [the held set](held-set.md): the newest event of each object that has emitted in the last second.

We ran 4 and 7 behind a switch, in commit 1e99609. These 1,000 seeds with distant clients owe 236,000 events:

| | runs that broke a promise |
| --- | --- |
| no repeats (4) | 0 |
| the floor alone (7) | 20, with 51 events missed or late |
| **repeats and the list** | **0** |

    simulate 1000000010000 --count 1000 --links internet --bug ignore-repeated-events
    simulate 1000000010000 --count 1000 --links internet --bug hear-by-floor

**The simulator gives no case for the repeats.** They matter only when one feed falls behind another by more than a handoff takes. There that happens only in a fault, which excuses the loss.
We kept them because a busy host's feed can do so in normal time, and the simulator's hosts are never busy. The handoff model checks that they are made.

## Choice

3, 6 and 8. An event is ordered by its entry's stamp, and stamps rise across handoffs. A mirror keeps one log of the last second, which turns away
copies. Each viewer has only a position in that log, so a world without events pays one comparison a frame.

An event is considered once, in the first frame after it came, and is sent then or counted as dropped. Nothing queues, with one exception: after a
subscriber changes view, an object's events wait until the new view has named that object.

The limits that follow:

- An event is in the log until that is trimmed, and in a snapshot that is taken within a second or so. No read, scan or export has it.
- A handoff repeats at most 32 events, and 8 kB. An object that emits more during one handoff may have some overtaken and left out.
- A handoff repeats up to 8 kB of the states that those events came from for each group. [A subscriber needs them](bugs/w9-lost-events.md).
- A view that dies leaves no list. The next goes by the floor, so the client may miss events, and is never sent one twice.

## Chat in the concert

**1,000 chatting fans are not yet shown to break nothing.** At 1d8042b the concert [missed its deadlines without them](extras.md#what-it-costs) on our 32 cores. With them it missed more: `late`, `leaked`,
`stale` and `refused`, and half the events took over 518 and 308 ms. No promise about order or content was broken, and the busiest viewer got 160 and 151 kB/s of its 200.

    meridian bench concert --servers 8 --chatters 1000 --seconds 10 --seed 19401      # and 19402

Each viewer considers each event, which here is 20 million times a second. A profile of a smaller concert puts that at about one core in all.

## Wrong guesses

- We first let a new view send all that the list didn't name. After a teleport it sent the last second's events from the new place, which the old mirror
  had never had. So a view also passes over what its own mirror had well before the client's last frame.
- Testing the emitter's place looked like a cheap way to tell that it is in the set. An object that a mirror has just lost is in no set, wherever it last was.
- A new view sent a subscriber events of objects that it hadn't yet brought up to date. [The independent check](independent-check.md) found that after failovers.
- Once snapshots came in slices, a new event could reach a mirror before the slice that repeated its object's earlier ones, which were then turned away as overtaken
  (`simulate 102000000000094 --links internet`). Now the earlier ones go first.

## Emitters that move

**Problem.** The radius was measured from the place of emission to the place that the frame is seen from, which is up to a tick later. An outside review put riders on a vehicle at 30 m/s, with a radius of 3 m.
Emitters missed 333 of their own 1,569 events, and a moving camera missed all of its own. In `crates/node/src/front/event_tests.rs`, riders heard 17 of 30 at 100 m/s, and 8 of 20 when the vehicle jumped.

| option | why not |
| --- | --- |
| Judge from the viewer's place at the event's stamp | After a jump the view is on another server, whose mirror never had the viewer at its old place |
| Name the emitter's root in the event, and compare offsets within the group | It does nothing for two vehicles side by side, or for players who are teleported together |
| Also judge from where the emitter is now | Built first. A whisper then followed its speaker to whoever stood at the end of a jump, which an existing test forbids |
| **The same, but only for a viewer who has moved far enough to have been in range** | Chosen. A view keeps where its last two frames were seen from, and hands that on with the set |

**What we got wrong.** For a deleted emitter we first used the last place that the mirror had. But a move and a deletion in one log entry reach the mirror as only the deletion, so that place can be older
than the event. Seed 100000000000064 showed it. The place now counts only if the mirror had the object at the place of emission when the event came.

## Two later faults

- **A viewer could hear an event from before it came.** A mirror was sent an object's recent events with a handoff, but not when the object merely came into its reach. So it could first hear of them half a second later,
  and take them for news. They now come whenever the object is new to the mirror. The simulator found it, in seed 1000000000031.
- **Fellow riders missed an event between a jump and a jump back**, since no frame was seen from the far place. They now hear it if they are in range, and only their common root has changed since. Our first cure
  asked only for a common root, and the simulator's hostile seed 338 showed a speaker that had been out of range and then came near.
- **A deleted object's last words were judged from its last place in the mirror, on whatever layer that was.** So hearing them could show where a hidden object had been. That place now counts only if the viewer may see its layer,
  and only if the mirror had the object's size at the emission too. The hostile seeds 3908, 4154 and 4231 found it.
- **An event was judged by a place that its object had left long before.** One region's feed brought the event while another's had yet to say that the object had gone there. A live object's place now counts
  only if its own feed has passed the event, or the mirror had it at the place of emission. Two of 24,000 hostile seeds found it.
- **A subscriber heard two events twice.** Its new view kept them waiting for their object, and meant to check them against the last view's list afterwards. But that list is dropped once the log has forgotten
  a later stamp, which another object's event may bring about. Now an event is checked before it waits. The hostile seed 1087516 found it, at 2b14d6e.
- **A rider heard what a fellow rider had emitted 288 m away, before it came near.** The view asked whether either had changed since the event *came*. But a repeated event comes up to half a second after its emission,
  and so after the changes that followed it. The view now compares stamps: it keeps one for each attached object's last change. The hostile seed 2009487 found it, at dfcc72e.
- **A small rider's event was lost in calm weather.** An object's state goes to each mirror that its group reaches, but an event of an object with no children went only as far as that object could be seen.
  When its parent turned and swung it 38 m, its view moved to a server that had the group, and so was sent no repeat, but had never had the event. Events now go wherever the state does. The hostile seed 600392 found it, at f4ca2ca.

## Events that never came

At dfcc72e, 207 of 100,000 hostile seeds had an event that was owed and never came. At 9170048, 102 of those seeds still did, and in 86 the first was a viewer's own. After these two fixes, 8 do, and none is a viewer's own.

- **An event overtook its object's move.** A region publishes a run of changes to one object as one, but sent each event at once, to the mirrors around the object's new place. After "emit, jump, emit" in one batch, a mirror there got
  the second event first. Then it got the object with its repeats, and turned the first event away as overtaken. Now a mirror that has yet to be told of the object is sent the earlier events first.
  An event also goes to the mirrors that had the object as last published, since they get no repeat if it shrinks or leaves and then comes back within the run. The hostile seeds 630574 and 630053 show it, at f4ca2ca.
- **Any change to a rider counted as a move.** A vehicle jumped, emitted and jumped back, and its rider was granted a layer before the next frame. The view then no longer knew that the two had ridden together.
  Now the next version with the same parent and pose is no move. The hostile seed 640712 shows it, at 9170048.

These remain. They are sorted by what their histories show, and their causes are not confirmed. Run each with `simulate SEED --hostile`.

| seeds | what the history shows |
| --- | --- |
| 642253, 2042448, 2049211, 2061995, 2065217, 2086177 | Emitter and viewer are in one group, and one of them changes its offset, rotation or parent around the emission. The view then can't tell how far apart they were, since an event carries only a place in the world. It would need the emitter's place in its group, and the viewer's at that stamp |
| 2029610, 2090315 | The frame dropped events for the budget, and said so. The checker doesn't accept that the missing one was among the farthest. Either the view or the checker may have the distances wrong |
| 650390, 2084107 | Not looked into |

## An event from beyond a mirror's reach

In `263400021 --hostile --links internet`, a viewer heard an event with a radius of 137 m from 211 m away. After a stop, its object went through 35 versions in 30 ms, and out of the mirror's reach. The viewer had just teleported.

An event may be judged from a deleted object's last state, if the mirror was *in step* with it when the event came. That test read the latest news of the object. But an object that has left the mirror keeps its old state, whatever news follows, and the event was judged from there.
A mirror is now in step only with what it holds. `an_event_from_beyond_the_mirrors_reach_does_not_carry_from_where_its_object_was_last_mirrored` failed before.
