# Finding objects, and instances

## Problem

A game that was built from the guides could not list one account's objects, short of scanning every region. A reload put a player into everybody's home, since a login is public. What it built at home was public by default, and parcels ignored layers.

The goals: one account's objects among 4 million in under 2 s, with no viewer made late. No login or creation of a pinned player is ever public, and a revocation outranks the pin.

The options that lost were dropped on paper.

## Finding

| option | verdict |
| --- | --- |
| A filter on each region's scan | It walks a whole region in one turn. And it misses an object that moves from a region not yet scanned to one that has been |
| An index by owner in each region | Each sale and handoff pays for it, in every world. It does nothing for layers and areas, and misses what moves too |
| A filter on the pages of a cut | It is exact, but each find pauses every region and sorts every id. A region keeps four cuts, so finds would displace an export's |
| **Open it in every region, and then walk each table from the top** | Chosen. The log has only the questions, and a world with no find open pays one test an entry |

An open find notes the ids that pass through the outbox. **Those are read again, and not reported as they left.** An outbox keeps a handoff until it is confirmed, so a find just after a creation and a deletion would otherwise have the deleted object.

A find by area asks every region too. A creation is acknowledged at its id's home, which may be anywhere, and is in that outbox for a moment.

The state is the owner's alone, so a failover begins the whole find again. That is harmless, since pages go to the client as they come and the SDK keeps the newest of each id. For the same reason a server never holds a whole result.

Among 50,000 objects on busy cores, finding 10 took about 80 ms through TypeScript and C#, and 80 to 380 ms through C with sanitizers. Finding all took 1.6 s through C# and 1.8 s through C, and 0.9 s through TypeScript before the pacing below.

What a player makes has no `owner`, and no region knows an account's ids. So a filter has `ids`, which makes `{ owner, ids }` just what that player may change.

Measured with `finding_speed` in `crates/cli/tests/operating`: 4 million objects on 8 servers, on one idle machine of 32 cores, in the development profile. A viewer watches a ball meanwhile, whose worst age with no find is 180 to 186 ms.

| regions | objects found | time | the ball's worst age |
| --- | --- | --- | --- |
| 1,024 | 200 | 1.02 to 1.06 s | 158 to 178 ms |
| 1,024 | 111,115 | 1.6 to 1.8 s, and 2 to 3 s in one run | 276 to 390 ms |
| 64 | 200 | 0.88 to 0.93 s | 189 ms |
| 64 | 111,115 | 1.7 to 1.8 s | 190 ms |

So a large result made the viewer late. Up to 4 MB of pages could reach the asker's server at once, and be sent on in one step. That is now 1 MB, and two small reports a step. **The table has not been measured again.** There is one noisy pair, with a million objects on 3 servers that shared 4 busy cores:

| | the ball with no find | 50 objects | the ball | 27,794 objects | the ball |
| --- | --- | --- | --- | --- | --- |
| before | 166 ms | 0.28 to 0.42 s | 324 ms | 0.6 to 1.1 s | 480 ms |
| after | 199 ms | 0.28 to 0.40 s | 241 ms | 0.9 to 1.2 s | 257 ms |

## Where a pin lives

| option | verdict |
| --- | --- |
| In `Reserved` | Logins and exports come for free. But each `reserved` replaces the last, so a shop that reserves an outfit would make its buyer public |
| A ruling by account, which every region keeps | A creation's home could judge by itself, but each visit to a home would be a commit in every region |
| **In the avatar's record, beside its revocations, as a verb of `Access`** | Chosen. A revocation meets it there, and every SDK had the verbs already |

"A revocation outranks the pin" could leave the player on a layer that it can't see. Its next login would then be inside the home that it was thrown out of. So a revocation ends the pin.

## How a creation learns of it

A creation is judged at its id's home, which knows nothing of the avatar.

| option | verdict |
| --- | --- |
| The session goes by its view's last word | `await pin(); create()` would be public for up to a tick, and for longer in a fault |
| The same, and the pin's answer waits until the session's lease has run out | Entering a home would take 2 s |
| The first pin is announced to all regions, as the first parcel is, and only then do homes send creations back for a read | A world without pins would pay nothing. It needs a new state in the gateway, and a flag that outlives a forced recovery |
| **Every creation of a player waits for a read of its avatar** | Chosen. It uses the wait that changes to private layers had |

**So a world without pins pays for them**, with one hurried commit for each message that has a player's creations. And a player can create nothing while its avatar's region is cut off.
A viewing player's creation took 89 ms at the median with and without it, since the answer waits for a frame anyway. What it costs a server was not measured.

## Parcels on one layer

The layer is a third axis of the R-tree, so any number of homes can have one area. A stored area's first number also holds the layer, which leaves older bytes as they are.

A change of layer can bring a thing onto a parcel without moving it, so that is judged too. Two ways are left for a held thing to end on such a parcel. A service's pin takes along what the player holds. And the place that a thing would go back to is checked only against the parcels that its present region knows.

## How it is tested

`--instances` adds a service that pins players, sets parcels on single layers and finds things, and has viewers ask for [a faster tick](faster-tick.md). The checker follows each avatar's pin, and allows a creation only the layers that its player was pinned to meanwhile.
The simulator holds each find to the regions' commits, unless a recovery has been forced. It can't judge a child by layer or area, which a test on real processes does.
The test of secrecy gains a pinned player in one of its two runs, who logs in, creates, boards and tries to be seen.

Of 500 seeds of `--rules --instances`, one found a fault of the product: a pinned rider was refused when it named the parent that a service had given it. Three found that the checker read a pin and a login in the trace's order.

A test on real processes found that salvage dropped pins.
