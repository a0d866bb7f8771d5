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

**It is not wholly gone.** On ground that a server already mirrors, it waits only for the feed of the viewer's own region, so that bystanders never wait for a far one. An object that has just
come from a region whose feed is held up can still be dropped. [The last audit](../docs/guarantees.md#latest-check) counted 27 to 91 such drops in a split, and 21 on one machine as a link flapped and regions came back.
Only the client knows that it holds such an object, so the cure is probably the fourth row after all, for objects that entered lately.
