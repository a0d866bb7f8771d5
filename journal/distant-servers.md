# Fewer packets between distant servers

## Problem

At full size a server exchanged 5,391 packets a second with its peers in a calm run, and the goal is 3,000. **The goal is still missed.** The machines' tunnel and its driver took a fifth of their busy time.
[The last look](packets-that-are-left.md) found only large designs. This one asked what TCP really sends, and which questions and receipts nobody needs.

## What Linux acknowledges

The simulator's meter had let every acknowledgement wait 40 ms for a reply. Two sockets over loopback, with the kernel's own counts, showed that it does so only at times:

| pattern | packets of data | all packets |
| --- | --- | --- |
| One way, every 100 ms; every 20 ms | 1 | 2; 1.5 |
| Each way in turn, every 10 ms | 2 | 2 |
| Two one way, and one back | 3 | 4 |
| A question and its answer, always from the same end | 2 | 3 |
| The same, from each end in turn | 2 | **4** |
| That, with `TCP_QUICKACK` turned off once the link is quiet | 2 | 3 |

The meter now follows those rules. That took the city's [skeleton](packets-by-kind.md) from 2,700 to 3,358 on 64 servers, and from 3,700 to 4,396 on 256.
The real hosts sent 1,658 packets a second, and the skeleton's 1,437, which is most of the remaining gap. Real servers also open twice as many views.

## By peer

These are sent in a second by one server of the skeleton: packets of data + bare acknowledgements.

    cargo test -p meridian-simulator --lib stories::packets -- --include-ignored --nocapture

| to | of 64, before | after | of 256, before | after |
| --- | --- | --- | --- | --- |
| its two partners | 418 + 117 | 391 + 110 | 431 + 120 | 422 + 117 |
| its other neighbours | 287 + 74 | 272 + 69 | 343 + 89 | 337 + 86 |
| distant servers | 413 + 301 | 293 + 216 | 663 + 476 | 518 + 370 |
| other fronts | 37 + 27 | 37 + 24 | 42 + 31 | 42 + 28 |
| **in and out** | **3,358** | **2,832** | **4,396** | **3,844** |

Only the distant ones grow much, and they follow the servers in sight, of which there are about 85 among 256 and 105 among 1,024.

## The changes

Each can be switched off in 45eced90, by its name in `TRIAL_OFF`. Its gain is what that adds to the 2,832.

| change | gain | price |
| --- | --- | --- |
| `asks`: a teleport asks only those distant regions to pass its [floor](ordering.md) that have something in its sight, or within 32 m of it, of which it doesn't hold that version. Fewer regions then commit an entry for it, too. | 330 | An object that it comes to see later may enter a step late, as for a walker. The rule of order is untouched. |
| `streams`, `gaps`: with over 32 peers, the addressee watches a sparse stream. Each envelope promises another within 140 ms, and it asks if that is late. A second ship's move or an answer no longer ends a stream. | 152 | See below. |
| `acks`: a link that has been quiet for 150 ms is told to expect a reply. | 38 | One system call for each exchange. Only the meter and the two sockets show the gain. |

**A failed link under a stream** now loses 6 of its messages before it is bypassed, whenever and whichever way it fails. Before, it lost 9 if it failed one way, and 4 to 7 if both.
A link with two ships' moves used to ask with most envelopes, and so is bypassed up to 200 ms later. A frozen server is known to all as soon as without a stream.
A server that shares a crowd or is behind asks for receipts as it did, and so does any in a cluster of up to 33.

## A teleport that waited in vain

The skeleton on 256 servers was not clean: 31 states were late, all around teleports, of which 1 in 100 took 200 ms. With fewer questions there were 58.
A mirror asks a region nothing while an earlier question is on its way, and it **dropped** the later one. So the second of two teleports within a round trip waited out all of its five steps.
That question now leaves after the answer (`again`). On 64 servers, 6 first frames had waited so long, and now none does. On 256 the skeleton is now clean.

## On real servers

`city --side 16 --scale 0.2 --servers 64 --tls --links 40 --wobble 20 --seconds 10 --faults kill --seed 4471` ran in turn on 32 threads of an EPYC. It has a fifth of the ships and teleports, and so less to save. No run broke a promise.

| | 02b25462 | 35e22c60 |
| --- | --- | --- |
| packets a second, in and out | 1,715; 1,710; 1,662 | 1,628; 1,619; 1,566 |
| the servers' cores | 16.8; 17.1; 16.9 | 16.6; 16.8; 16.4 |
| the kill's pause, in ms | 2,933; 606; 1,551 | 549; 585; 698 |
| valid | yes; no; yes | yes; no; no |

We didn't keep why three were invalid, or trace the two long pauses. In the simulator, the pauses for a kill, a freeze, a loss of power and a cut among 256 servers are the same to the millisecond, with and without the changes.

## What is left

| in and out, among 256 | what | what would remove it |
| --- | --- | --- |
| about 1,600 | Ships' deliveries, ten a second to each of 70 servers, and an acknowledgement for nearly each | Hubs, which cost a ship a step, or datagrams for the acknowledgements' half |
| about 1,900 | Partners and neighbours, once or more in each step | Longer steps |

Even with no acknowledgement from any distant server, the skeleton would be at 3,100, and real machines above it.

## Wrong guesses

- **That a stream's receipts came once in 400 ms.** Watching streams removed only 22 of 140 receipts among 256. Most came from links on which a second ship or a teleport's answer kept breaking the stream.
- **That some option makes Linux wait 100 ms for a ship's next move.** It bounds that wait by the round trip, or 40 ms.
