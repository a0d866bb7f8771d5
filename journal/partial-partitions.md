# Partial partitions

## Problem

One link between two servers fails, perhaps in one direction only, while both still reach the rest.
Raft may not notice. But each server's viewers lose the other's regions, and its writers lose
those owners. The promise excuses only the first 5 s.

## Options

Weighed on paper.

| design | covers | leaves |
| --- | --- | --- |
| Feeds from any replica | Viewers. | Writes and handoffs still need the owner. Followers must publish, and are a commit behind. |
| Send the viewers elsewhere | Viewers and writers. | Handoffs between the two. Both servers see the same symptom, so both would empty. A distant tower is enough to set it off. |
| **Relay through a third server** | Everything, Raft included. | One more hop, while it lasts. |

## Choice

Relay, in `crates/node/src/mesh.rs`, as Alfatafta and others proposed for partial partitions in
general (OSDI 2020). Each heartbeat lists whom its sender has lost. A link counts only if it works
both ways, and is bypassed after 300 ms, which is sooner than any election. Above the mesh a peer
is either there or gone, and a server that reaches under half of the cluster sends its clients away.

Silence is counted in a server's own heartbeats rather than in time, so that a server which wakes
from a pause doesn't take everyone else for dead.

## Wrong guesses

"Under half" was first meant to close connections. But with two of three servers down, the survivor must still
tell writers plainly that their region has stopped. So it only redirects: a client that can reach a
better server goes, and one that can't, stays.
