# Sending again only what is known to be lost

## The problem

A gateway sent a batch again after 400 ms without an answer, and a handoff went again after 150 ms. Both backed off, but an overloaded region is as silent as a lost packet, so each overload brought copies of its own backlog.

## Options

1. **Timers**, as they were.
2. **Each layer mends its own losses, on evidence.** A region answers batches in order. So a batch is lost once a later one has been answered, and if there is no later one, the timer sends an empty batch and not a copy.
   That is TCP's tail loss probe. It also finds the losses that no link can report: a full queue between threads, or an owner that had too much waiting.
   A batch goes again at once to a new owner, or over a link that has reported a loss. So does a handoff, with one timer of 1.5 s as a backstop, and [a feed](routing-table.md) shows its mirror the gap.
3. **One reliable channel to each peer, with credit**, which Raft's messages pass. It numbers all other messages, keeps them until they are acknowledged, and sends them again after a loss. No layer hears of a loss. Built in 0c8c4226.

## Measurements

    simulate 7400000 --count 700
    simulate 7500000 --count 24 --overload

| | timers (23b1e360) | **each layer, on evidence** | one channel |
| --- | --- | --- | --- |
| pause after one machine's failure, median and longest | 764 and 1,785 ms | 776 and 1,785 ms | 779 and 1,824 ms |
| batches sent again | 21,757 | 16,512 | 4,097 |
| feeds' rewinds | 10,434 | 5,469 | 41 |
| handoffs that came twice | 4,250 | 5,467 | 1,797 |
| seeds that failed | 0 | 0 | 1 |
| in overload: batches sent again | 466 | 274 | 271 |
| in overload: pause of near objects, median and longest | 1.6 and 4.6 s | 1.9 and 3.6 s | 1.9 and 3.5 s |
| in overload: longest recovery | 1.3 s | 1.6 s | 1.6 s |

The last two columns also have the routing table, so their difference from the first is of both changes. What the channel itself sent again is not counted. With 24 seeds, the overloads show no difference in pauses that we can claim.

In seed 7400128 one server never came to rest with the channel, after a one-way partition. We didn't trace that. The channel has no timer, so a gap that is not reported would stop everything behind it.

## Choice

The second. The channel shortened no pause, and it let no repair go: a new owner has none of what its predecessor acknowledged, and a queue beyond the channel can still be full. It also encodes each message twice, and a feed waits behind a lost batch.
Real links are TCP, which is such a channel already.

**Wrong guess:** that handoffs would come twice less often. They do so more often. We think that is because a link that has lost anything now has all its unconfirmed handoffs sent again after 90 ms, and not after 150.

The longest pauses in the simulator are near 1.5 s, which is also the handoffs' backstop. So we ran six seeds again with a backstop of 150 ms. Each pause was the same to the millisecond, the four of about 1.5 s among them.

## What is still repeated by a timer

- A request that follows an object from region to region may be lost where its gateway can't hear of it. It goes again once it is overdue *and* its first region has answered a later batch.
- A mirror's rewinds and questions are repeated until they are answered. They are a few bytes, and go only to the owners that it needs.
- So are subscriptions, invitations and requests for claims. At first those went every 100 ms, to any server that had not answered. As 256 servers started on four cores, each then sent about 1,000 a second to peers that were too busy to read them.
  The pause is now half the time for which a question has gone unanswered, up to a second.

## A loss inside one server

The host's queue to the views drops batches once it is full, which takes a stall of several seconds. The mesh can't report that loss, and a quiet publisher sends nothing that would show it, so a mirror could lack a last change until it asked, 2 to 25 s later.
Now the newest delivery of each publisher is kept until there is room (`server/src/feed_queue.rs`). This was found by reading, and only the queue itself is tested.
