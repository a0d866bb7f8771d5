# Each viewer's tick is fitted to its round trip

## Problem

A viewer gets a frame once a tick, so a change waits up to a tick for it. With a tick of 100 ms the cluster took up to 140 ms in all. A writer and a viewer that are
both 120 ms away [leave it only 130](distance.md#one-server-misses-too). But frames are most of what a viewer costs, so a shorter tick for everyone is dear.

## Options

1. **100 ms for everyone**, as before.
2. **60 ms for everyone**, which is what the farthest promised viewer needs.
3. **A fitted tick.** The session measures the round trip, and takes the longest tick that meets the deadline, supposing that the writer is 120 ms away. As measured here,
   that was 100 ms for a round trip of up to 60 ms, 80 ms up to 100, and 60 ms beyond.

Each cell has `city --side 4` and then `border`, which ran side by side on a 32-core EPYC, once each. Under `internet` a tenth of the players are 200 ms away and have
longer deadlines, so a lag of over 250 ms need not be a violation.

| links | tick | cores | sight lag, median, ms | at p99.9 | `late` and `leaked` | `stale` |
| --- | --- | --- | --- | --- | --- | --- |
| `internet` | 100 ms | 2.03; 3.33 | 124; 131 | 330; 323 | 54; 226 | 2,550; 6,394 |
| | 60 ms | 2.61; 4.11 | 109; 112 | 288; 295 | none | none |
| | **fitted** | 2.19; 3.49 | 126; 125 | 290; 285 | none | none |
| 120 | 100 ms | 2.01; 3.28 | 170; 173 | 252; 296 | 167; 693 | 13,550; 81,280 |

    MERIDIAN_TRIAL=tick=100 meridian bench city --side 4 --servers 4 --links internet --seconds 15 --seed 446442118
    MERIDIAN_TRIAL=tick=60 meridian bench border --servers 4 --links internet --seconds 15 --seed 446442118

The switch is in the commit "Rivals behind a switch: sending the whole set again, and one tick for everyone", and the next commit removes it. At 120 ms the fitted
tick is 60 ms for everyone, and [had no violation](distance.md#afterwards), with sight lag at 216 to 220 ms at p99.9.

## Choice

The fitted tick. It costs 5 to 8% more CPU than 100 ms, which breaks the promise. 60 ms for everyone costs 23 to 29% more. It also made the servers heavy enough to
ask each other for help, so their mirrors grew by 14 to 24%. Bytes an update differ by under 2%.

Later, the 100 ms tick was [kept only for viewers in the datacentre](real-networks.md#a-tick-of-100-ms-locks-step-with-the-movers), and distant viewers' ticks were [cut by a step](bugs/d30-no-time-to-spare.md).

A client can get the short tick by answering pings late. That costs no more than an honest distant player does.

## The wait before the tick

The rest of the budget is the time to read a change, commit it and mirror it. Servers [step together](one-beat.md), so that depends on where in a step the host
takes its proposals (`SLOT_PHASE`), and on how soon it saves and answers for another server's log (`HOP`). These are `city --side 4 --servers 4 --seconds 10` on loopback,
on four noisy machines with 8 cores each.

| | sight lag at p99.9, ms | cores |
| --- | --- | --- |
| 50ae1f8 | 146, 147, 145, 144 | 2.05, 1.92, 2.05, 1.87 |
| sessions and views, on the old schedule | 182, 142, 145, 143 | 2.48, 1.72, 2.07, 1.83 |
| phase 5 ms, hop 5 ms | 150, 137, 140, 135 | 2.09, 1.74, 2.10, 1.88 |
| phase 5 ms, hop 2.5 ms | 150, 130, 131, 131 | 2.17, 2.02, 2.10, 2.09 |
| **phase 4 ms, hop 2 ms** | 143, 129, 130, 129 | 2.15, 1.80, 1.98, 1.96 |

## Wrong guesses

- **That the earlier commit was free.** On those machines it seemed so. On a quiet one, `city --servers 16` took 8.74 cores against 50ae1f8's 7.74, for 132 ms against 149. That pair
  differs in the whole redesign, and we have not told its parts' costs apart.
- **That only the tick's length matters.** Players move ten times a second, so a tick of 100 ms sees two of them at the same point of their cycle every time.
  [That keeps a grazing miss alive](distance.md#what-still-misses).
