# The promises of 0.1.0, and whether they held

This is every promise that can be checked, in the project's goals and in its documents as they stood at d486b28. It was drawn up from those alone, without the servers' source.
No promise leaves this list, or gets weaker. The goals come first. Where a document weakens one, that is noted in italics. Sources are named as they were then.

Each verdict comes from real processes, and from what outside clients sent and got. The last check ended on 48079355. Each row says on which commit its promise was last checked, and names any part of its evidence that is older. [The journal](check-of-promises.md) describes the checks, and lists every run.

- *Held* means that no valid run broke the promise once its bugs had been fixed. That is no proof.
- **Broken** means that a run still broke it.
- **Still open** means that no run broke it, but the bug's own entry describes a case that does.

The last column names the bugs that have broken it, fixed or not. Each has an entry in [the journal](README.md).

## The goals, in their own strength

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P1 | Once the owning region acknowledges a change, it is saved: it survives any single machine crash and is never rolled back. *Weakened: not in a world with one copy, with two lying disks at once, or after `recover --accept-loss` (guarantees.md).* | the goals | Held under load, in probes, and in its bugs' own cases. A restored site or a tested backup now halts the world, where it lost changes silently. **Still open** where [no rule can help](../docs/concepts/limits.md), as with two old disks, or backups from different moments. | 48079355 | L1, L2, L3, L4, L5, L6, L7, L10, L11, L15, L16, L17, L18, L19, L20, L22, L24, L25, L26 |
| P2 | Every object has exactly one owning region at any moment. *The documents add that a scan may show it for a moment as only departed (protocol.md), and that a region may hold a second record (`DuplicateRecords`, operations.md).* | the goals | Held under load, and in its bugs' own cases. | 48079355 | L1, L6, L23 |
| P3 | No version of an object is ever accepted by two regions. | the goals | Held under load, and in its bugs' own cases. | 48079355 | L1, L6 |
| P4 | Each client gets every object's versions in increasing order, across handoffs and failovers. *Weakened: per session, and "a new session starts afresh" (protocol.md).* | the goals | Held under load. | 48079355 |  |
| P5 | In normal operation, an object that has been visible for 250 ms is in the viewer's set. *Weakened: a login has 1 s; grazing pairs get 750 ms, and some longer; round trips over 120 ms get more; boarding across regions, reconnections, and a distant player's first second may be late (guarantees.md).* | the goals | Held under load. **Still open** for a distant player's boarding (D1, D2), which took up to 266 ms to show in the second check. See P46 for stopped regions. | 48079355 | D1, D2, D5, H5, H6, H7, D9, D10 |
| P6 | In normal operation, an object that has been invisible for 250 ms has been removed. *Weakened in the same ways. Also, a viewer that reconnects is told of what has gone only 160 ms after its first frame (guarantees.md), and a deleted parent stays while its child's news is late (attachments.md).* | the goals | Held under load, and in a probe. **Still open** as for P5, and since a viewer that has missed a child's news can keep its deleted parent while the child's region is stopped (W3). | 48079355 | D1, D2, D4, D5, W3, D10, H25 |
| P7 | During a failover, updates pause for at most 5 s. *Weakened: a region without a majority stops; after a power cut it waits for all its servers, or an operator; each cut of a flapping link is a new fault (guarantees.md).* | the goals | Held for one failure at a time, for an orderly restart beside a dead server, and for a crash beside a disk that has crawled for 40 s. **Broken** after a power cut from which a server never returns, which [can't be fixed](bugs/power-cut-waits-for-all.md). **Broken** if a server dies a second after another's disk began to crawl: their regions stood still for all 15 s that it was dead (H22). | 48079355, but the crawling disk's first second on 4a65266e | H1, H2, H4, H5, H7, H8, H11, H12, H13, H21, H22 |
| P8 | During overload, updates pause for at most 5 s, though distant objects may be throttled and logins refused. *Weakened: overload excuses all that it touches until 5 s after it ends; with an eighth of its CPU near objects freeze for longer; writers may be pushed back (guarantees.md, README.md).* | the goals | **Broken**: near objects paused for up to 18 s when all servers had a fifth of a core between them (D3). On builds just before the last they paused for 7.5 s with two thirds of a core, and for 9.5 s when every disk took 600 ms over a write. With two slow servers they kept the promise. | 48079355 | D3 |
| P9 | Clients are never sent wrong state, whatever fails. | the goals | Held under load, and in a probe. **Still open**, since a viewer that has missed a child's news can keep its deleted parent while the child's region is stopped (W3). | 48079355 | L1, L6, W1, W3, W20, W23 |
| P10 | An object is visible exactly when size / distance exceeds the threshold, across region borders, so a tower is seen from regions away. *The documents add layers, a viewer's own threshold, and ancestors that come with their children.* | the goals | Held under load, and in a probe. **Still open** as for P9. | 48079355 | W1, W3 |
| P11 | Thousands of objects cross borders each second with no duplicate, gap or second owner. | the goals | Held under load. | 48079355 |  |
| P12 | When a server crashes in the middle of a large object's handoff, no viewer's set goes stale or wrong. *No test aims a fault at one that dozens of real servers mirror (guarantees.md).* | the goals | Held under load, with 500 m objects that thirty servers mirror. | 48079355 |  |
| P13 | 20,000 avatars and 50,000 objects in one region are served. *Weakened: holds only with slowed clocks (README.md).* | the goals | Not checked, since it needs many machines. 1,540 avatars and 2,000 objects were served. **Still open** (D6). | 53e7509 | D6 |
| P14 | The world has 4 million objects, 300,000 avatars, 1,024 regions and 256 servers, with ten moves a second. *"Unproven" (README.md).* | the goals | Checked only in part, since it needs many machines. Five servers kept 4 million objects in 1,024 regions through a kill and a restart. It remains unproven. | 851f27f | D6 |

## Saving

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P15 | A change is on two machines' disks before it is acknowledged or shown. | guarantees.md | Held by its effects under load, in its bugs' own cases, with two disks that hung, and in emulated power cuts. No real power was cut. | 48079355 | L2, L7, L10, L18, H22 |
| P16 | No version that a viewer was sent is ever lost. | protocol.md | Held under load, and in its bugs' own cases. | 48079355 | L1, L4, L5, L6 |
| P17 | A server that comes back with an empty or old disk catches up before it votes or answers, even if it and a lagging replica make a majority. | guarantees.md, operations.md | Held under load, in probes, and in its bugs' own cases. | 48079355 | L1, L4, L7, L19, L22, L24, L25, L26 |
| P18 | Killing every server at once loses nothing, and the regions start again by themselves when all are back. | guarantees.md | Held under load, and in its bugs' own cases. | 48079355 | L3, L10, H8 |
| P19 | A server whose write or fsync fails says why and exits, has saved all that it acknowledged, and rejoins. A torn or damaged log loses nothing. | guarantees.md | Held in a probe, and in its bugs' own cases. | 48079355, but the probe with a failing write on 12143a9 | L3, L11, H8, H12, L16, L17 |
| P20 | Each accepted change takes one more version, deletions included. An id that is created again goes on counting. | protocol.md | Held under load. | 48079355 |  |
| P21 | Every answer is final. A refused change (but for `FORGOTTEN`) never took effect and never will. | protocol.md | Held under load, and in its bugs' own cases. **Still open** after `recover --accept-loss`, which [can lose a refusal](bugs/lost-refusal.md). The protocol now excepts that, and this list doesn't. | 48079355 | W5 |
| P22 | Creation, update, deletion and `expected_version` are accepted and refused as the tables say, also between competing writers. | protocol.md | Held under load, in a probe, and in its bugs' own cases. | 48079355 | W7, L14 |

## Ownership

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P23 | Once changes stop, every live object is owned by exactly the region under it, or under its root, and no handoff is open. | protocol.md | Held under load. | 48079355 |  |
| P24 | A group has one owning region, and an attachment or a detachment takes effect at one commit. | guarantees.md | Held under load. | 48079355 |  |

## Order

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P25 | One session's changes to an object take effect in the order of their numbers. | guarantees.md | Held under load. | 48079355 |  |
| P26 | No update repeats the version held. Versions don't go back after a spell out of sight, or behind a deletion. | guarantees.md | Held under load. | 48079355 |  |
| P27 | An object enters, is updated and leaves, in that order. No frame is malformed. | guarantees.md, frames.md | Held under load. | 48079355 |  |
| P28 | Merged moves each get their own answer and version, and nobody is sent the versions between. | protocol.md | Held under load, and in a probe. | 48079355 |  |

## Sight

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P29 | Each state sent is exactly what was accepted at that version (place, rotation, size, data, properties), and is visible from the avatar version that its frame names. | guarantees.md | Held under load. | 48079355 |  |
| P30 | An object leaves only for a cause. A change of server, a late feed or a stopped region is none. | guarantees.md | Held under load. | 48079355 | W13, W21, W25, W26, W28 |
| P31 | Once writes and faults stop, each set is the rule applied to the stored world. | guarantees.md | Held under load, and in its bugs' own cases. | 48079355 | L6, H3 |
| P32 | A viewer needs no new connection to travel or teleport, and a transfer leaves no gap in its frames. | README.md, protocol.md | Held under load, and in a probe. | 48079355, but the probe "pace" on 12143a9 |  |

## Deadlines in normal time

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P33 | Each object in the set is at the version of 250 ms ago, or a newer one. | guarantees.md | Held under load. **Still open** as for P5. See P46 for stopped regions. | 48079355 | D1, D2, D4, D10, D15, D18, H29 |
| P34 | The 250 ms hold after a teleport. | guarantees.md | Held under load, and in a probe with a jump every 20 ms. | 48079355, but the probe "jumps" on a665a9d | D10 |
| P35 | A login's set is full within 1 s. | guarantees.md | Held under load, and in its bugs' own cases. | 48079355 | H6, D9 |
| P36 | A login's or a far teleport's set is filled nearest first. | guarantees.md | Held in a probe. | 48079355 |  |
| P37 | The 250 ms include the network, for round trips of up to 120 ms. | guarantees.md | Held under load. **Still open** as for P5. See P44 for misses after a partition. | 48079355 | D1, D2 |
| P38 | A pair at the edge of sight is right within 750 ms. *Except if their writers are at different distances.* | guarantees.md | **Broken** in a probe: a viewer that was 220 ms away lost its cargo for all of a ride of 7 s (D5). Held under load, and in that probe at 120 ms. | 48079355 | D5 |
| P39 | In a crowd, enters and leaves keep the 250 ms, and so do the states of the nearest 200. The rest are at most 2 s old, or 1 s for each 7,500 changing objects. | guarantees.md | Held under load, for 2,500 objects, and for up to 2,220 fans. **Still open** for a whole concert (D6). | 48079355 for 1,500 objects, but the larger crowds on a665a9d | D6 |
| P40 | A legal change or login is accepted and answered. | guarantees.md | Held in normal time, and in its bugs' own cases. See P46 for stopped regions. | 48079355 | W4, H1, H6, H9, S6, W14, W16, D12, W24, W27 |
| P41 | A server speaks at least every 250 ms, and sends a timestamp every 10 s. | protocol.md | Held in a probe. | 48079355 |  |
| P42 | A viewer's budget is kept by slowing distant objects, never enters or leaves. A slow reader gets the newest state, not a queue. | protocol.md | Held under load, in a probe, and in its bugs' own cases. **Still open** for a very low budget after a writer's stall (D19). | 48079355, but the probes "pace" and "rights" on 12143a9 | H3, H21, D19 |

## Failures and overload

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P43 | All deadlines hold again 5 s after one machine is killed or paused. A machine that stays dead excuses no more, and its return excuses nothing. | guarantees.md | Held under load, and in its bugs' own cases. | 48079355 | H4, H11, H12, D1, D2 |
| P44 | The same holds for partitions: full, one-way, partial and flapping. | guarantees.md | Held under load with near players, and in its bugs' own cases. **Broken**, narrowly, with players 120 ms away: changes took up to 283 ms to show, about 7 s after a one-way partition had healed. The cores that all shared were full just then, and we did not find the cause. One run with three times the cores had no miss. | 48079355 | H7, H11, D8 |
| P45 | The pause after one machine's failure is at most 3 s. *Only a goal, which is sometimes missed.* | README.md | Held under load, for kills, pauses and partitions. The longest pause was 2.3 s, with players 120 ms away. The third check reported 3.1 s, but [that was most likely the checker's error](check-of-promises.md#what-the-fourth-check-found). | 48079355 |  |
| P46 | While some regions have no majority, the rest of the world goes on, and after the first 5 s it gets no excuse. *Except for ids whose home is stopped.* | guarantees.md | **Broken**: a healthy vehicle or avatar can't be deleted or change layer while its cargo is in doubt in a stopped region (W3). Its moves wait behind that refusal, so a vehicle stood still for 4.9 s, and on an earlier build for 5.8 s (D20). First changes and reads of objects whose home is stopped are now in time, under load and in a probe (D14, H27). **Still open** for an attachment to a full group (W24). | 48079355 | W3, W4, H5, H6, H9, W15, D12, H23, H25, H27, D14, W24, D18, D20 |
| P47 | A region without a majority refuses new changes as `UNAVAILABLE`, leaves those in doubt unanswered until it is back, says so, and recovers by itself. | guarantees.md, protocol.md | Held under load, and in its bugs' own cases. | 48079355, but the case of H24 on 12143a9 | H10, W16, H24, W18, W22 |
| P48 | Viewers and writers that need nothing from a failed machine never notice. | guarantees.md | Held in a probe. | 12143a9 |  |
| P49 | With the directory down, writes, handoffs, failover, logins, viewers and restarts all go on. | operations.md | Held under load, and in its bugs' own cases. | 48079355 | H14 |
| P50 | In overload nothing is lost and no answer is wrong, and the deadlines hold again within 5 s of its end. | guarantees.md | Held under load, and in a probe. **Still open**, since deadlines can be missed for longer after slow servers or disks are well again (D3). | 48079355, but the probe "overload" on 851f27f | D3 |
| P51 | Overload first slows distant objects, then refuses logins with a time to retry, then pushes back on writers, and the clients are told. | guarantees.md | Held in a probe. | 851f27f | D3, D11 |
| P52 | One server that is far slower than the rest counts as a fault, and the others take its work within about 3 s. | guarantees.md, operations.md | Held under load. | 48079355 |  |
| P53 | No server crashes or hangs, and after each fault the cluster becomes whole by itself. | audit.md | Held under load, and in its bugs' own cases. | 48079355 | H1, H2, H8, H11, H13, H16, S5, H20, H28 |

## Retries and sessions

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P54 | A change takes effect at most once, however often and wherever it is resent. | guarantees.md | Held under load. | 48079355 |  |
| P55 | A retry within ten minutes gets a true answer, never `FORGOTTEN`. *Unless players leave over 2,048 unread answers on the object, or a cut-off server's clock is behind.* | protocol.md | Held under load, and in its bugs' own cases. | 48079355 | W6, W8 |
| P56 | A retry after the limit is never made, and no clock can have a change made twice. | protocol.md | Held for a retry after 13.5 minutes, and in a probe with clocks that jump by up to a year. | 48079355, but the probe "clocks" on 12143a9 |  |
| P57 | A logout is answered, and followed by `AVATAR_GONE`. | protocol.md | Held under load. | 48079355 |  |
| P58 | A second login takes the avatar over. The first session's changes are refused from then on, and it is closed within 2 s. | protocol.md | Held under load. | 48079355 |  |
| P59 | An avatar stays while its player does. A slow server, a refused change or a partition never ends it, unless the client reaches no server that reaches its region for a whole grace period. | protocol.md | Held under load, and in its bugs' own cases. | 48079355 | W10, H17 |
| P60 | A vanished client's avatar stays for the grace period, and at most a quarter as long again. A failure makes that longer, never shorter. | protocol.md | Held under load, and in its bugs' own cases. | 48079355 | W10 |
| P61 | A session is closed for good only for one of the listed reasons. Malformed messages and broken limits get their codes, and nothing in them takes effect. | protocol.md | Held in a probe. | 48079355 |  |

## Attachments

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P62 | After each frame, the set has the parent of every object in it. | attachments.md | Held under load. | 48079355 |  |
| P63 | A frame that has a state of an object also brings its ancestors up to date. A change of parent comes whole. | attachments.md | Held under load. | 48079355 |  |
| P64 | An object that is attached or detached stays where it is in the world, by the exact arithmetic. | attachments.md | Held under load. | 48079355 | W17 |
| P65 | Deleting a parent detaches its children, and `DELETE_WITH_CHILDREN` deletes them but for avatars. Each takes a version. | attachments.md | Held under load. | 48079355 |  |
| P66 | The deadlines hold for attached objects' places in the world, and for boarding. *Except across regions (guarantees.md).* | attachments.md | Held under load. **Still open** as for P5. | 48079355 | D1, D2 |
| P67 | A change of parent, or a parent's deletion, is no cause for a leave. | attachments.md | Held under load. | 48079355 |  |
| P68 | No group has a cycle, over 256 objects, over 8 levels or over 500 m of offsets. | attachments.md | Held in a probe. | 48079355 |  |
| P69 | A group is seen on its root's layer. Detaching doesn't change who may see an object, but a rider goes back to its own layer. | attachments.md | Held under load. | 48079355 |  |
| P70 | Through attachments a player can cause only what it could do directly. | attachments.md | Held in a probe, and in its bug's own case. A rider that would keep a vehicle out of a private group is now left behind. | 48079355 in part, and the whole probe on 12143a9 | S6 |

## Layers and control

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P71 | Nothing on a layer that a viewer may not see comes in its frames or its reads. | layers.md | Held under load, and in its bugs' own cases. | 48079355 | S2, S3 |
| P72 | A change of layers or threshold takes a version, outlasts failures, shows within 250 ms, and is spelled out in the frames. | layers.md | Held under load. | 48079355 |  |
| P73 | No login undoes a revocation, and one can be made while the avatar is logged out. | layers.md | Held under load, and in its bugs' own cases. | 48079355 | S2, L12, S8 |
| P74 | Nobody else is sent a camera. | layers.md | Held under load. | 48079355 |  |
| P75 | Every change to a hidden object gets the answer that an unused id would get, and timing tells nothing, but for the listed exceptions. | layers.md | Held in a probe, and in its bugs' own cases. | 48079355, but the timing of answers on 12143a9 | S7 |
| P76 | At most one player has control. Of two claims one succeeds, and no change that names a term is made after it has ended. | guarantees.md, layers.md | Held under load, and in its bugs' own cases. | 48079355 | W5, L14 |
| P77 | Control doesn't end by itself while its holder is logged in. | guarantees.md | Held under load. | 48079355 |  |
| P78 | Control ends within a quarter of the grace period after its holder's logout or expiry. | layers.md | Held under load, and in its bugs' own cases. | 48079355 | W10 |
| P79 | Viewers are sent the term, but no holder other than themselves. | layers.md | Held under load. | 48079355 |  |
| P80 | An object that a player attached comes off its parent when its holder changes. | attachments.md | Held in a probe. | 48079355 |  |

## Events and subscriptions

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P81 | A viewer is sent an event at most once, and one object's events in order, whatever fails short of a forced recovery. | guarantees.md | Held under load. | 48079355 |  |
| P82 | An event goes only to viewers that hold its object, may see its layer and are in range. | protocol.md | Held under load, and in a probe. A fix broke it from b1226ae to bb7ab28, and was undone. | 48079355, but the probe "range of events" on 12143a9 |  |
| P83 | In normal time an event in sight and in range arrives within 250 ms, even while the view or the connection moves. *Events may be lost in a fault, and the viewer is not told.* | guarantees.md, protocol.md | Held under load, and in its bugs' own cases. | 48079355 | W9 |
| P84 | A viewer always gets its own avatar's events, and riders hear each other at any speed. | protocol.md | Held under load, in a probe, and in its bug's own case. | 48079355, but the probe "a rider that loses a layer" on 12143a9 | W9 |
| P85 | No event reaches a viewer whose set the object entered over 250 ms after the event was acknowledged. | protocol.md | Held under load. | 48079355 |  |
| P86 | Events beyond a quarter of the budget are dropped farthest first, and counted. | protocol.md | Held in a probe. | 48079355, but the count on 12143a9 |  |
| P87 | A subscriber's set is every object over its area, on any layer, with their ancestors and without other cameras. It keeps the deadlines. | protocol.md | Held under load, and in a probe. **Still open**, since a subscriber can hold an object from outside its area for one frame too long (D17). | 48079355, but the probe "parent outside" on 12143a9 | D1, D13, D17, W25 |
| P88 | A subscriber gets those objects' events whatever their radius, none dropped, each after the state that it was emitted from. | protocol.md | Held under load, and in its bug's own cases. | 48079355 | W9 |

## Reads

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P89 | A read or a scan is at least as new as every change that was acknowledged before it was sent. | protocol.md | Held under load. | 48079355 |  |
| P90 | A scan is one region at one moment, with whole groups. | protocol.md | Held under load, and in a probe. | 48079355, but the probe "rights" on 12143a9 |  |

## Security and caps

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P91 | Only a valid token for this world lets a client in, and a connection ends when its token does, unless it is renewed. | security.md | Held in a probe, and in its bugs' own cases. | 48079355 | W11, W12 |
| P92 | Players, services and operators can do only what the table of roles allows. | security.md | Held in a probe, and in its bugs' own cases. | 48079355 | S4 |
| P93 | Forged or borrowed tickets and floors, and a Watch with a false set, are refused. | security.md | Held in a probe, and in its bug's own cases. At d486b28 a borrowed floor was accepted too. | 48079355, but the probe "borrowed floor" on 12143a9 | S1 |
| P94 | The caps on speed, teleports, sizes, objects, rate and connections hold across the cluster. | security.md | Held in a probe, and in its bugs' own cases. | 48079355 | W11 |
| P95 | Links between servers use mutual TLS. A server refuses to listen beyond loopback without tokens, unless told to. | security.md | Held in a probe. | 48079355 |  |
| P96 | No input from the network or the disk makes a decoder panic or hold much memory. | security.md | Held in fuzzing of running servers. In the second check, none grew beyond 55 MB. | 48079355 | H20 |

## Operations

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P97 | Draining servers under load loses nothing and keeps the 250 ms. A drain that would cost a copy is refused. | operations.md | Held under load, and in its bugs' own cases. **Still open** for a player who sees private layers (D10). | 48079355 | L2, H15, D10 |
| P98 | On SIGTERM, others take a server's regions and clients first, so restarts one at a time cost no deadline. | operations.md | Held under load. D16 showed only now and then, so the few clean runs since its fix are weak evidence. | 48079355 | D16 |
| P99 | A server that is silent for 30 s is lost, and its copies are rebuilt. It may return with its disk or an empty one. | operations.md | Held under load, and in its bugs' own cases. | 48079355 | L4, H2, H12 |
| P100 | The directory needs no backup: the servers give an empty one its ledger back. | operations.md | Held under load, and in its bugs' own cases. | 48079355 | W2, L5, L6 |
| P101 | An export of a live world has each object that existed throughout exactly once, no older than when it began. | operations.md | Held under load, and in its bugs' own cases. | 48079355, but the case of L21 on 12143a9 | H3, L12, L21 |
| P102 | An import checks everything first, and can be run again if it is interrupted. | operations.md | Held in a probe. | 48079355 |  |
| P103 | `recover --if-safe` loses nothing. Afterwards each id is in one region, no version is made twice, and no viewer's versions go back. | operations.md, guarantees.md | Held under load, and in its bugs' own cases. | 48079355 | L6, L7, L8, W8, H19 |
| P104 | `recover --accept-loss` says first what may be lost, and the copies that weren't chosen are kept. | operations.md | Held in a probe, and in its bugs' own cases. | 48079355, but the probe "operating" on 12143a9 | L5, L11 |
| P105 | No region has two copies in one failure domain. A server refuses data or peers of another world or format. | operations.md | Held under load, in a probe, and in its bugs' own cases. | 48079355 | L2, W1, L18 |
| P106 | `/health`, `/ready`, `meridian status` and the metrics tell the truth, and the inspector answers only an operator. | operations.md, monitoring.md, inspector.md | Held in a probe, and in its bugs' own cases. | 48079355 in part, and the whole probe on 12143a9 | H12, L2, D7 |

## SDKs

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P107 | Each SDK reconnects, retries so that a change takes effect once, keeps its set, and never filters or reorders. `moveLatest` keeps the order of calls. | sdk.md | Held in a probe for TypeScript and for the C library, which wraps the Rust SDK, and in its bugs' own cases. | 48079355 for the bugs' cases, and the probe on 12143a9 | L13, H4, H17, H18, W12 |
| P108 | In C and C#, no call waits, the set stands still between polls, answers are never skipped, and a bug in the library doesn't end the game. | c.md, csharp.md | Held in probes for C and C#. | 48079355 for the bugs' cases, and the probes on 12143a9 | L13 |

## Found in a second reading

| | promise | source | latest verdict | last checked on | bugs that broke it |
| --- | --- | --- | --- | --- | --- |
| P109 | Once a recovery has been forced, all that is acknowledged afterwards is as safe as ever: each id is in one region or gone, no version is made twice, and no viewer's versions go back. One that loses nothing restores every group whole. *The missing servers must be really off, and until a region has a second copy it is like a world with one.* | guarantees.md, attachments.md | Held under load, and in the cases of L5 and L6. L9 has no case on real processes. | 48079355 | L5, L6, L9, W13, L23 |
| P110 | A world with one copy survives a crash. The Welcome and `meridian status` say how many copies there are. | guarantees.md, protocol.md | Held in a probe, and in its bugs' own cases. | 48079355 in part, and the whole probe on 12143a9 | L11 |
| P111 | If a Hello is answered by a Close, nothing that followed it took effect. The Welcome says which of the Hello's features are in use. | protocol.md | Held in a probe. | 48079355 |  |
| P112 | A session may create a parent and then name it, without waiting for the answer. | attachments.md | Held in a probe. | 48079355 |  |
| P113 | A player can put its objects only on layer 0, or on a layer that it may see. *A change that was sent within 250 ms after a revocation, or that was waiting for its region, may still be made.* | layers.md, attachments.md | Held in a probe. | 48079355 in part, and the whole probe on 12143a9 | S8 |
| P114 | A holder can't set an object's size or layer, or delete it. While it has a holder, no other player can change it. | layers.md | Held in a probe. | 48079355 |  |
| P115 | Servers never take an empty disk for a new world. | operations.md | Held in a probe. | 48079355 |  |
| P116 | A new server gets its share. A drained one is forgotten 30 s after it stops, and `--undo` takes a drain back. A server whose load stays high gives up regions. | operations.md | Held in probes, and in its bug's own cases. | 48079355 for the bug's cases, the probes on 12143a9, and the probe "shedding" on 132ad4c | H15 |
| P117 | A server takes over a data folder of an earlier format as it is. | operations.md | Held under load for the folders of b03d9c58, and in probes for those of d486b28, b494d73 and 851f27f. | 48079355 for b03d9c58's folders, and 12143a9 for the older ones |  |
| P118 | An export and an import keep data, properties, layers, attachments, revocations and whether an object is claimable. An export fails if a region stays stopped for half a minute. | operations.md, layers.md | Held in a probe, and in its bugs' own cases. | 48079355, but the stopped region on 12143a9 | L10, L12 |
| P119 | `meridian salvage` reads the copies that a recovery set aside, from a stopped server's folder or a copy of a running one's. | operations.md | Held in a probe, and in its bugs' own cases. | 48079355, but the probe "operating" on 12143a9 | L10, D7, H26 |
| P120 | Each server answers on its admin port with the directory down, and when it is stuck. | operations.md, monitoring.md | Held in a probe with the directory down, and with a disk that hangs. | 48079355 |  |
| P121 | Connections that have not proved who they are are limited in number, time and size, and a flood on the admin port can't use up a server's files. Without `--tls`, `meridian up` listens only on loopback. | security.md | Held in a probe, and in its bugs' own cases. | 48079355 | S5 |
| P122 | An operator needs only a token and any server's admin port, and that server logs each order with the token's `sub`. | security.md | Held in a probe. | 48079355 |  |
| P123 | `meridian up` keeps its world between starts, and Ctrl-C leaves nothing running. | README.md | Held in a probe, and in its bugs' own cases. | 48079355 for the bugs' cases, and the probe on 12143a9 | H15 |
| P124 | etcd can be the directory, with all the same promises. | operations.md | Held under load, and in its bugs' own cases. | 48079355 | H16 |
| P125 | A whole cluster can stand behind one load balancer, and its clients keep their sets when a server dies, hangs or is drained. | operations.md | Held in a probe. | 48079355 |  |
| P126 | A crowd gets helpers, and its views move without a flicker. A full cluster refuses logins before those who are in become late, but never a player who reconnects. | operations.md | Held under load: a crowd got three helpers, views moved without a flicker, and a full server refused logins while those who were in stayed on time and could reconnect. **Still open** for a whole concert (D6). | a665a9d, but `crowd-helpers` on 53e7509 | D6 |
| P127 | A token may be signed with a shared secret or a private key. Each key is good for one algorithm, and two keys can be given at once. With `--operator-key`, only tokens that are signed with that key can inspect and administer. | security.md | Held in a probe. | 48079355 for EdDSA and HS256, and the whole probe on 12143a9 |  |
| P128 | When a session ends, every waiting call and listener of an SDK gets the error. A new token takes effect on the open connection. In Rust a request is queued when its method is called, and in C# polling allocates nothing. | sdk.md, csharp.md | Held in a probe for TypeScript, Rust and C#, and in its bugs' own cases. | 48079355 for the bugs' cases, and the probe on 12143a9 | W12, D7 |
