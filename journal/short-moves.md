# A short form for a player's move

## The problem

Nearly half of a city's changes, and most of a crowd's, are players' moves of their own avatars. Each took the general path. It was 67 bytes in the log, since it repeated the token's ranges, the caps and the gateway's clock.
It had a box for all that, was decoded by serde four times, and was judged with a `Plan`. For an avatar that wears things, the region also walked the outfit twice, to look for absent children and to add up how far a turn swings them.

## What was built

- **`Asker::Avatar`.** A plain move names no layer, parent or other object, so only the pace can matter. That lies in the request itself, and nothing is allocated for the move from the session to the feed.
- **Tables of bits.** A batch's moves are rows of 19 numbers. Each column stores its least value once, and only as many bits a row as its range needs. So nothing has to know that the caps and the clock are the same for all: such a column takes no bits.
  Services' moves use it too, in a table of their own, and the hand-written reader of varints is gone.
- **One path in `Permit::move_plainly`**, for services and avatars. It shares `admits`, `mend_for` and `travel` with the general one.
- **An avatar remembers that it wears only things.** If those are also within arm's length, its move looks at no other record. The memory is no part of the state, and any change to the group clears it.
- A distant player's receipt extends its streak in place. A player's gait and links are prefetched with its record.

Two rivals were only argued. Naming the caps in a batch's heading would have needed a rule for moves that had waited since an earlier step. Varints of differences would mispredict a branch for most numbers.

## The numbers

`meridian-benchmarks intake concert --scale 0.01 --fans 60000 --seconds 1 --viewers 1 --seed 3`, with cold caches on a quiet machine, three times each. That is 483,000 changes a second, nearly all players' moves. The long form is `TRIAL_LONG_FORM=1` in 5d72c60b, which already has the prefetches and the receipts.

| | bytes in the log | encoding, ns | checking | the owner, with its feed | a follower |
| --- | --- | --- | --- | --- | --- |
| Long | 67.4 | 215 to 231 | 249 to 251 | 745 to 784 | 635 to 664 |
| **Short** | 18.8 | 61 to 63 | 36 to 37 | 349 to 365 | 283 to 292 |

The script's moves have no noise. Rows hold whole places, so noise adds nothing to those. With `--outfits 10 --motion human` the whole concert took 20.8 bytes a change, and a service's move takes 14.9.

Checking and applying 600,000 moves is then 0.23 to 0.24 of the owner's thread, from 0.60 to 0.62. That leaves out its sockets, TLS, answers and snapshots. No real cluster has been run with so many players.

## What was left

- **Checking large packets on another thread.** It is now 36 ns of about 400, and the bytes to copy and encrypt are under a third of what they were. A queue between threads would cost latency for little.
- **A smaller record.** It is still five cache lines, and most of a follower's 285 ns should be the wait for those and for the gait. Two receipts take much of that room.

## What the test found

`tests/short_moves.rs` plays the same story in both forms, with riders, long levers, absent children, clocks that jump and other sessions, and compares the answers and the whole state after each step.
Its first run failed. The general path gave no name to a player whose token has an avatar and no other ids, because of an argument of `or` that returned early. All such players shared one allowance of receipts on each object. From format 9 on they are named, and older entries are replayed as they were.
