# Liveness that is local, and failover at any size

## Problem

Every server sent a heartbeat to every other. To keep the cost down they came less often as the cluster grew, and so a kill paused players for 0.8 s on 6 servers, 2.3 s on 256 and 6.7 s on 1,000.
A killed process closes its links at once, yet its followers waited out 600 ms, and the clients of a frozen one waited 1.5 s. And 64 servers each exchanged [12,200 packets a second](packets-on-separate-machines.md), on machines that carried 30,000 in all.

## The design

- **Silence counts only while a word is due.** One is always due from a *partner*, which leads a region that this server follows, or the reverse. From any other peer one is due once it has been sent a message or a question.
  Every such envelope is answered within 40 ms, on other traffic if there is any. That is when TCP would send a bare acknowledgement anyway, so feed neighbours need no list and no heartbeat of their own.
- **The rest are asked in turn**, about 80 a second, and each within 4 s. A change of health, or of the regions that a server serves, is announced to all at once, under a budget.
- **A death is announced, and then checked.** A server whose partner has been silent for 200 ms tells everyone. Each asks that partner for itself, and gives it 280 ms. No server is given up on another's word.
- **A refused redial is a death.** So is a connection that ends before its first byte, which is how a proxy refuses. The bench's proxy therefore needed no change. A firewall can refuse for a live server, so only the first refusal counts, and the server is back once it is heard through a third.
- **Raft's own timers are unchanged.** The mesh tells the followers that their leader's server is silent, and they stand at once. The timeout of 600 ms remains for a leader that is stuck in a process that lives.
- **The pacemaker** is a thread that speaks to partners only when the host has taken no turn for 80 ms. It costs no packets otherwise. Each pulse says how long the host has been stalled, and counts for nothing after 600 ms.
- **A client asks a spare.** After 300 ms of silence it dials one other server, which greets it a second time once the first is gone. A server that falls behind tells its clients to dial none, or each overload would begin with a handshake for every client.

| rival | why not |
| --- | --- |
| Heartbeats by UDP, which has no acknowledgements | Operators have opened only a TCP port, and a second path can work while the first is broken. Not built. |
| A thread that sends every heartbeat, on connections of its own | About 100 more packets a second for each partner, with their acknowledgements. Not built. |
| Short timers in Raft itself | A ping for each region every 40 ms, and a busy host would lose its regions. Not built. |

Fewer envelopes [are answered now](packets-by-kind.md), and idle peers are asked less often.

## A lease would have held up every election

An owner vouched for a [mirror's lease](feed-leases.md) while a majority had answered it within 500 ms, and followers voted for nobody else in that time. An election after 5 ms would break that: behind a firewall, the old owner could vouch for a layer that its successor had revoked.
A lease of 160 ms would have been safe, but it would make every election wait that long, and fail at each hiccup.

So the owner now has no lease. It answers a mirror once a majority has echoed a ping that left after the request came, which is Raft's read index. The ping waits for the next tick, and so rides with the entries.
That removed the clock that counted stalls, the special case of a successor that has been told to stand, and the empty entry after a transfer that failed. Its price is up to a step and one round trip for each renewal.

## Pauses

The longest pause of six players who are 40 ms away, in milliseconds, in the simulator. Six servers had four runs for each fault, and the others one.

    cargo test -p meridian-simulator --lib failover -- --include-ignored --nocapture

| servers | kill | power loss | freeze | cut from its peers |
| --- | --- | --- | --- | --- |
| 6, without the spare | 206 to 270 | 1,682 to 1,744 | 1,711 to 1,762 | 528 to 591 |
| 6 | 207 to 271 | 512 to 562 | 511 to 562 | 528 to 590 |
| 36 | 242 | 562 | 562 | 722 |
| 256 | 252 | 652 | 653 | 733 |

On 1,000 simulated servers, shortly before dcd40ab8, a kill paused players for 261 ms and a freeze for 657 ms. Each is one run, which took over an hour and 6 GB. We stopped the two other faults before their end.

Over 150 seeds from 8800000, the median pause after one machine's failure fell from 773 ms to 387 ms.

On real processes, with `city --side 4 --servers 6 --links 40 --tls --seconds 18` and `--faults kill` or `pause`, one run each:

| | kill | freeze |
| --- | --- | --- |
| At full speed on ten quiet cores, while a client in the middle of a transfer dialled no spare | 817 ms, in an invalid run | 1,787 ms |
| With that mended: `--scale 0.1 --slow-time 2 --seed 7`, on four cores of a busy machine | 482 ms | 726 ms |
| The same at full speed and `--scale 0.12`, on three of those cores | 4,746 ms, invalid | 3,166 ms, invalid |

The last row's bots fell behind, and deadlines were missed. The 1,787 ms were not traced: the transfers are a guess from reading, and the full load has not been run since. `--faults hiccups --uneven` displaced no view in 8 s.

## Packets

`city --side 6 --servers 9 --scale 0.05 --seconds 6 --seed 5`, in real time on four cores of a busy machine. Each row is one valid run. The last three also have the routing table, and one entry a step with the same two followers.

| | a server's packets a second, in and out | bare acknowledgements |
| --- | --- | --- |
| 0.1.0 | 2,349 | 24% |
| 23b1e360 | 3,427 | 48% |
| this design, each end sending on its newest link | 1,948 | 46% |
| **and the higher id following the other's choice of link** | **1,222** | 20% |
| and `TCP_QUICKACK` off before each read | 1,219 | 20% |

**The rise after 0.1.0 was of acknowledgements alone.** Both releases sent 870 packets of data a second. Two servers that dial each other at once have two connections, and each sent on its newest.
In 0.1.0 some pairs disagreed on which that was. Since callers are dialled back, every pair that we looked at did, and so no acknowledgement could ride on data.

With the other changes of the same day (2daf4ab4), a server of the scoreboard's runs exchanged 2,022 packets a second among 64 servers, and 1,710 among 256. The goals are 1,200 and 1,800. `city` on 16 servers, at full density, had 2,830.

A partner is still sent about three packets a step: a batch, entries, their acknowledgement, and the feed with the answers. Each waits for the one before, so joining any two would cost a step.

## Wrong guesses

- **That more signs of life could only help a starved server.** In the story of two servers with a fiftieth of their CPU, seven or eight cities of eight stayed stopped for all 20 s, where four are allowed. Such a host takes seconds over a turn, and each packet that piles up meanwhile lengthens the next.
  Switching off the pacemaker, the quick elections, or the partners' heartbeats with the answers left 4, 7 and 6 stopped. What helped was to gather all that goes to a host that has stopped answering, for a third of its silence and up to 400 ms. Then none of the eight stayed stopped, and without the pacemaker three did.
- **That turning off quick acknowledgements would save packets.** Once a pair shares a connection, the kernel delays them by itself.
- **That a heartbeat's size didn't matter once heartbeats were rare.** Each listed the servers that its sender couldn't reach, which at a start is all of them. Two simulations of 1,000 servers took 28 GB and were still starting after three minutes. As bits, a list takes under 200 bytes.

- **That a spare costs an overloaded cluster nothing.** In a sudden squeeze the first long step comes before any warning, and every client dials. In `simulate 930000 --overload`, near objects paused for 13.1 s with spares and 9.5 s without.
  Warning from the first step that is 25 ms late gave 9.6 s. Over 20 other seeds the three didn't differ in the median, and the longest recovery was 3.6 s, 0.7 s and 7.1 s. (It is 50 ms now: see [a cluster with no room](no-room.md#a-warning-that-made-a-full-server-late).) The simulator charges for each handshake at once, where a real front does them in its spare time.

## Left

- A client whose spare is silent too, as when a rack freezes, still waits 1.5 s.
- A host still looks at every peer in each step, and hands its front all their heartbeats ten times a second. Only its packets have stopped following the cluster's size.
- The load and room of a server that this one exchanges nothing with can be 4 s old.
