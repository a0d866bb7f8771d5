# Rationing: lots in turn, not priorities

## Problem

A fan at the concert sees about 11,000 objects, and all fans together would need 2 billion updates a
second. Each may have 200 kB/s. The promise is that the 200 nearest stay fresh, and that the rest
are at most 2 s old, or 1 s for each 7,500 changing objects. With 250,000 frames a second to write,
choosing what goes into one may take only a few microseconds.

## Options

Both send the nearest 208 to 272 objects every tick. They find them without sorting, by checking
last tick's radius in one SIMD pass.

1. **Priorities**, the usual way in games. Each pair has a number that grows by the object's apparent
   size every tick. The highest are sent, and start again from zero. Ours was vectorised, and picked
   the highest by the same trick as the nearest.
2. **Lots.** Objects are dealt into 64 lots by handle, and a hand goes round the lots once in 1.6 s,
   or more slowly where the promise allows. The 250 or so that look largest also go every 0.4 s.
   A pair costs one bit, which says that an update is owed.

One of the concert's eight servers, with about 3,000 viewers. Medians of three seeds:

| | million updates/s | oldest state | mean kB/s | busiest | cores | MB |
| --- | --- | --- | --- | --- | --- | --- |
| **lots** | 23 | 1.6 s | 70 | 113 | 0.54 | 299 |
| priorities, sending as many | 22 | **4.4 s** | 80 | 128 | 1.49 | 910 |
| priorities, sending twice as many | 47 | 1.5 s | 169 | **274** | 1.64 | 908 |

    meridian-benchmarks view concert --servers 8 --only 2 --seconds 6 --seed 11

The rival is in commit 4a55a85, as `MERIDIAN_TRIAL=priorities=100` and `250`, and the next commit
removes it. The oldest state is the most versions that a sampled witness was behind, at ten a second.
The machine was a 32-core Xeon at a load of 45 to 70, and cores are one thread's CPU time.

With as many updates, priorities break the promise, because what looks small waits longest. With
twice as many they break the budget. We tried nothing in between, and no gentler weighting. Nor do
priorities bound how old a client's state is, so they need [longer records](frame-encoding.md).

## Choice

Lots. The promise is a deadline that is the same for every distant object, and taking turns meets
that with the fewest updates. An object's lot is the same in every cell, so a viewer that walks
loses no turn.

We send what the promise needs and stop, at about a third of the budget. Distant objects would move
more smoothly if we spent the rest, but bytes are what a crowd costs.

A low budget can let an update wait for many seconds, which a change that has waited out an outage doesn't have. So 2.4 s after one, such a viewer is sent all that it is owed (ed9ca59).

A viewer that is not crowded gets every update, whatever that takes. So where objects rewrite large
data many times a second, freshness wins and the default budget is broken. Enters are never rationed
either, so a viewer that keeps teleporting into crowds can break it too.

For a moment [after a server fails](three-seconds.md) the hand goes faster, since changes are then late already.

## Wrong guesses

We found the first two by reading the promise again, and each now has a test.

- At first a viewer was crowded from 16,000 changes in one second. But changes may be 250 ms late
  and then come in a bunch, so a viewer that was not crowded could be rationed. Now it takes more
  than 15,000 a second could explain: 18,750 in one second, or 33,750 in two.
- At first only the hand's speed followed the crowd's size. When a huge crowd thins, the promise
  tightens at once, and lots that had waited under the old one were late. Now the hand also passes
  every lot that is overdue.
- We expected a crowd on one spot to be the dearest shape, since everyone sees everyone. Its frames
  took 9 µs against the concert's 15: hardly anything enters or leaves, or needs a test.
