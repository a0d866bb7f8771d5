# Retries, and how long a region remembers

## Problem

A region keeps a receipt for each change, so that a retry gets the first answer and is not made again. An outside review found three things wrong with that.

- `FORGOTTEN` reached objects with a single writer, once after 246 ms. The documents said that it took many writers.
- 300 sessions of one player, sending refused changes to one object, made everyone else 3.1 s late. Every change searched all of its object's receipts.
- Every id that was ever tried kept a record for ever. A million refused deletions took a server of an empty world from 14 MB to 340.

Both checkers excused `FORGOTTEN` during a fault, so no test had minded. Once they didn't, 1 of 3,000 new simulator seeds failed (21002014).

## Why `FORGOTTEN` came early

Each cause has a test in `node/src/retries.rs`.

1. **A refusal that no region knew of.** A gateway refused change 5 as `UNAVAILABLE`, the region came back, and change 6 was made. The client
   changed server before it had read either answer, and resent both. The region had a receipt for 6 and none for 5, and took 5 for one that it had
   forgotten. In truth 5 had never been made, and now never could be, so the region says `UNAVAILABLE` too. That is only true if no receipt is ever dropped before its answer is
   read. So a gateway now counts its own refusals as unread answers as well: another gateway may have had the same change made.
2. **A resent change that broke a cap** was answered `FORGOTTEN` on the spot, in case another server had other caps. Now every such change goes to its region,
   marked to be refused, and the region's receipt gives the one answer.

## Options

These were weighed on paper.

**How a region knows that a change is too old.** It needs a stamp that lies below every copy's arrival, and is recent.

| design | what is wrong with it |
| --- | --- |
| The gateway's clock for a new change, and the session's start for a resent one, as before | After a session's first ten minutes, each resend would be `FORGOTTEN`. A first copy that lay in a paused server's socket would count as new. And a branch chooses between the two, which a planted bug got wrong unnoticed. |
| The client says how long ago it first sent the change | It misses the time on the way, and a clock that jumps ahead makes an old change look new. |
| The server renews the session's ticket | One change that waits for a stopped region holds the ticket back for all the others. |
| **The server issues signed timestamps, and each change keeps the last that was read before it was first sent** | One field each way, about 20 bytes every 10 s, and a short list in each client. |

A timestamp is signed so that any gateway can raise its clock to it, as it does for a viewer's floor. New and resent changes take it from one place, so there is no branch left to get wrong.

**When to forget.** By the clock, a jump ahead would forget everything at once, and afterwards the cluster's stamps stand still, so nothing would be forgotten until the
others caught up. So the owner proposes a collection every 30 s of its steady clock, and the region's horizon is the stamp that it had 22 collections ago.

**Where a forgotten id's versions go on.** Each home keeps the highest version that it has collected, and starts every id that it doesn't know above that. Taking
versions from the clock would need no state, but every version on the wire would then take eight bytes.

**Many receipts on one object.** Up to 16 lie in a list, and more in a tree. That makes a change cheap, but receipts travel with their object, so a player could still
make each border crossing weigh megabytes. Dropping the oldest, as before, gives a false `FORGOTTEN` to whoever wrote them. So only players' receipts are capped, at
twice a player's window, and only players lose by it.

## Measurements

The goal: once the retry limit has passed after ten million objects were created and deleted, memory and disk are within twice the empty world's. **Disk meets it. Memory misses it, at 2.8 times.**

`cargo run --example turnover -- target/debug/meridian` creates and deletes them on three servers, 100,000 alive at once. This is one run at 1876b7e, in the optimised
development profile, on a busy machine. The ranges cover the three servers.

| when | memory of each, MB | disk of each, MB |
| --- | --- | --- |
| empty | 21 | 2.1 |
| the last deletion, after 302 s | 4,976 to 5,836 | 1,047 to 1,099 |
| 9 minutes later | 4,889 to 4,949 | 1,049 to 1,102 |
| 12 minutes later | 163 to 252 | 76 to 113 |
| 13 and 15 minutes later | **59 to 61** | **2.1 to 2.8** |

Object 1 was deleted at version 2, and was then created again at version 3. Until it is collected, a deleted id costs each of its copies about 500 bytes of memory.

**What stays.** About 17 MB is the program's own file. We counted the bytes in use with a wrapper round the allocator, and found 11 to 12 MB. After one million objects it is 4 to 5.
The difference is about 16 more blocks of 0.5 to 1 MB, on a land of 16 regions. So it is probably a queue of each region's that never shrinks, but we didn't find which. The other 27 MB or so
are free, and the allocator keeps them. It has runs of up to 4 MB, so we think that a few survivors hold on to pages that the burst had filled. Neither of these was enough, and neither was kept:

| tried, with ten million | memory at the end, MB |
| --- | --- |
| The worker threads give memory back too, as the main ones do | 53 to 57 |
| That, and mimalloc built with `MI_ENABLE_LARGE_PAGES=0`. Collection ran ten times as often, to save time, so the peak was lower | 47 to 49 |

With one million objects, and collection ten times as often, the servers ended at 32 to 47 MB.
