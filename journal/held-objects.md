# When a new server may drop what a viewer holds

## Problem

A viewer brings its set to a new server, which must drop whatever is no longer in sight. If a region has no
owner just then, the server may lack its objects. They leave, and enter again a moment later. The audit saw one do so just
as it was deleted, and a client can't tell that from a version that goes back (`Order`, seed 2444786417).

The mirror counted as complete once every *server* in reach had answered. A region between owners is nobody's, so
nobody answered for it.

## Options

The figures are from `simulate 9000000 --count 2000`, with about 26,200 reconnections. They count those whose
drops were let go while some region had no feed, whether or not that region had any of the objects.

| design | such arrivals | |
| --- | --- | --- |
| Wait for every region, but only in a server's first 5 s (a82c87f) | 367 | It missed the stand-in for a dead server, which is old but takes on new ground. |
| **Count by region: ground is complete when each region has sent a page for it, or has been silent for 4.5 s** | 113 | All during stops of over 4.5 s, and the client is told. |
| Keep only the objects that the mirror doesn't know | not built | A player could claim an id, and learn from when it is dropped whether it exists. |
| The client names each object's region, and only those wait | not built | A client would have to decode every update, which the load bots don't. The server could then tell the witnesses from the rest. |
| Wait for ever | not built | One stopped region would freeze the leaves of viewers all over the world. |

## Choice

The bold row. It is one rule in `Mirror::delivered_revision`, and it also decides when a server opens and when a helper
takes viewers, each of which had a rule of its own. Viewers on ground that their server already mirrors never wait for a failover elsewhere.
The longest pause in those seeds was 2,122 ms, against 2,064 before.

What remains is said to the client, by `stopped_regions`. Its floor is raised too, so an object comes back only at a version that was
current after it left.

## Wrong guesses

We first took this for a matter of start-up, since the audit found it after a blackout. But counting by region removed two thirds of what that fix had left.

We then took the simulator's count for the whole answer. The audit, which counts what clients see, still found 131 drops with no
cause in 16 faults. All that it traced were in mid-handoff. A snapshot had always included the outbox, but the difference that is sent
when an interest widens had not. An object that the mirror withholds, for the sake of order, looked missing too. With both mended, five more failovers gave none.

**That still left a split cluster.** On ground that a server already mirrors, it waited only for the feed of the viewer's own region, so that bystanders never wait for a far one.
A viewer that came from the other half could hold objects of which this half had heard nothing. The audit counted 27 to 91 such drops. We expected the cure to be the fourth row after all.

But the client needn't be asked. Its last server knows which regions it could hear, and now says so in the floor that it signs (0c8806b). The new server waits for those that
the last one could hear and it can't. When a machine fails nobody hears it, so no bystander waits. Our first version had every viewer that was still arriving
vouch for all regions, and the story of a stopped region caught a bystander waiting for 410 ms. [The audit's count since](independent-check.md#the-third-round) is the measure.

## Orphans

That count was 174 and 41, and 211 of them came as the split healed, with no change of server. An object had changed region on the other side. Its old region's snapshot came back first, without it, and it was
dropped. The new region's came 0.1 s later.

Such an object is now an *orphan* (9522631). It stays while other lost feeds may be about to return, for a second at most, and is shown to nobody who has been told of anything later.
Waiting for every lost feed would have kept deleted objects in sight for as long as any region was down. The next audit, with the same faults, counted **1 and 4**. Four of those five were of
viewers that had just changed server in a fault, and are [still open](independent-check.md#the-third-round).

## Two faults of a view that is still arriving

The simulator's hostile players found both, each in about 7 of 600 seeds. `crates/node/src/front/resume_tests.rs` has a script for each.

**An object blinked** when it was hung on a parent that the view was still holding back. It already had a handle, so it could only be sent with its new parent or leave. We considered sending no frames until the parent
was ready, but a parent can wait for a stopped region. Instead the view ends and hands the set on. The next view has no handles, so the object waits as it is, like any other that was brought.

**A read, a claim or a boarding was refused** for an object that the client held, because the new view's mirror had yet to hear of it. The view now says nothing about such an object until it has news, and is asked again.
