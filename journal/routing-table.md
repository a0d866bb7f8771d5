# Owners say what they own, and quiet feeds say nothing

## The problem

A server learned who owned a region from its mirror. The views told the front at their next step, and the front told the host. So the write path depended on the read path:
a server whose views had stalled, or which a slow owner would not feed, took running regions for stopped ones. And news of a new owner waited for a step of the views.

Every publisher also sent every mirror an empty delivery at each heartbeat, so that a quiet feed could be told from a broken one. On 64 servers that was 607 of the 1,924 messages that a host sent in a second.
They rode with the heartbeats, so heartbeats could not become rarer while feeds needed them.

## Who owns a region

| option | |
| --- | --- |
| From the mirror, as it was | See above. |
| Each heartbeat lists its sender's regions | A loss mends itself. But three servers with 1,024 regions would send 4 kB in each, and a server that may have an old disk must keep its claims from some peers. Not built. |
| **A message of its own, when the list changes** | Chosen. It is also sent to a peer that asks, and after a known loss. One peer is sent it every half second for no reason, so an unnoticed loss lasts 2 minutes at most on 256 servers. |

A claim names the region's lineage, and the stamp of the owner's first entry. The greatest wins, and is remembered, so a deposed owner that wakes is not believed even after its successor has died.
An owner claims a region as it applies that entry. Claiming at the election would save one commit, but an elected leader that never commits has no place in that order.

The host tells the front at once, and the front sends what was waiting without waiting for its step. The table only says where to send things, so a wrong one costs time and nothing else.

The gateway still times each outage by its own clock, since it leaves out the time for which its server was paused or cut off. A mirror still decides by itself which feed it follows, and when a feed has stopped.

## Whom a mirror subscribes to

The plan was to subscribe only to the owners that have something in sight. We counted those, for the reference city's towers, ships and buildings, around 60 servers drawn at random:

| servers | 16 | 64 | 256 | 1,024 |
| --- | --- | --- | --- | --- |
| owners with something in sight | 16 | 46 | 85 | 105 |
| ships in sight, which each move ten times a second | 10 | 24 | 31 | 38 |

| option | |
| --- | --- |
| Each claim says how far the region's largest object is seen, and mirrors subscribe to those that reach them | It would spare two thirds of the subscriptions on 256 servers. But a giant that is created, grows or teleports would first need a claim, a subscription and a snapshot. We estimate 40 to 60 ms for that, and a player 120 ms away has about 15 to spare. Not built. |
| **Every publisher knows every interest, and is silent unless it has something to tell** | Chosen. Sets stay exact with no further delay, and a subscription that carries nothing costs no packet. |

Silence needs three other things:

- A publisher sends an empty delivery after a known loss, which shows the mirror any gap. It also does so every 100 ms to a mirror whose deliveries go by [the tree](feed-tree.md), since it hears of no loss beyond the first hop.
- A publisher that has restarted, or has dropped a mirror, invites it to subscribe.
- A mirror asks a publisher that has been silent for 2 s, or for 100 ms for each server if that is longer. That is ten questions a second at most. While a region is stopped it asks up to 200 a second, since a lost child may leave a set only if the running regions have no news of it.

Empty deliveries fell from 607 a second to 1 or 2, in `city --side 16 --servers 64 --scale 0.1`.

**What still follows the cluster's size.** A change of interest is one message to each server and one answer from each, and new ground is complete only when the slowest has answered. A change of owner is one packet to each server.
In each step a mirror looks at every stream and every region. We estimate that at 0.1 ms on 1,000 servers, or half a percent of a core.
