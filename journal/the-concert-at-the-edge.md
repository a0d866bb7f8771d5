# The concert at the edge

## Problem

After [the first prototypes](landing-the-crowd.md), `concert --servers 8 --tls --wobble 20` missed over 20 million deadlines in 60 s. This entry has where the time went, and what all of the changes since came to together.
Each change has an entry of its own: [the planner](one-planner.md), [short late steps and the pools](no-cliff.md), [the hand-over](hand-over.md), [the engine](the-engines-second-look.md) and [the start of motion](the-start-of-motion.md).

## Where the time went

This is 0d0b041d with 20,000 fans in time slowed twice, so that it nearly kept up, on 32 threads of an Ice Lake Xeon.

| threads | cores | of that, in the kernel | the goal |
| --- | --- | --- | --- |
| views and their pools | 11.3 | 0.4 | 4.9 |
| fronts and their pools | 8.1 | 4.2 | 5.8 |
| hosts and disks | 2.4 | 0.5 | 1.5 |
| bots | 8.4 | 3.8 | 7 |

Bare TCP acknowledgements take 1.2 cores of that, at both ends together. We found no way round them: a reply leaves up to 100 ms after a request, and the kernel waits for one for 40.
The fronts and the bots have no function outside the kernel with over 0.4 cores, and were not made cheaper. The owner's host spends almost half of its time on appraising plain moves, which is still to do.

**That machine was no yardstick.** One seed with 10,000 fans took 12.2 cores, and 16.3 forty minutes later, while one core's loop of additions had slowed by a third. Its host reported no stolen time.

## The result

The concert is **not clean**. These are 60 s with fresh seeds, on 32 threads of an EPYC that ran nothing else. The two commits took turns.

| | c9aa2778 | 828476cc |
| --- | --- | --- |
| misses, in millions | 46.8; 50.6; 46.9 | 1.29; 1.11; 1.42 |
| valid | none of 3 | 3 of 3 |
| the servers' cores | 19.6 to 20.0 | 18.0 to 18.3 |
| millions of updates a second | 115 to 148 | 180 to 182 |
| bytes an update | 7.3 to 8.0 | 6.6 to 6.7 |
| sight lag at p99.9, in ms | 849 to 1,131 | 339 to 352 |

In single runs of 15 s, 17,000 fans were clean on 15.0 cores, and 14,000 on 13.6. The still crowd of 20,000 that starts to move missed 353,000.
What stands in the way is the cost in the first table: servers and bots together need nearly all of the machine, so each burst makes some frames late.

## A second round

Since then, [a front shares its short batches](cheaper-sockets.md), [a frame takes fewer instructions](fewer-instructions.md), [the owner is cheaper](the-owners-thread.md), and [a team evens itself out slowly](evening-a-team-out.md).
The concert is **still not clean**. These are 60 s with fresh seeds, on 32 threads of another EPYC, in turn. The rival is the same commit with the TLS records of 119a7ebb, which we seal ourselves.

| | eab55471 | with our own records |
| --- | --- | --- |
| misses, in millions | 2.16; 8.31; 0.84 | 3.81; 0.14; 0.45 |
| core-seconds that the host withheld | 2; 34; 3 | 24; 2; 11 |
| valid | 3 of 3 | 3 of 3 |
| the servers' cores | 18.4 | 17.7 to 18.5 |
| the bots' cores | 8.4 to 8.6 | 7.9 to 8.4 |
| bytes an update | 6.8 | 6.5 to 6.8 |
| sight lag at p99.9, in ms | 458; 536; 384 | 529; 313; 326 |

Our own records miss fewer deadlines where the host withheld as much, but don't make the run clean. So the product keeps rustls's.
The fronts' threads are no longer full. Servers and bots together take 27 of the 32 threads, and that is what stands in the way.

### Against the first round

**The concert had become worse**, which is [since traced and mended](views-that-settle.md). These ran in turn on a third EPYC, with fresh seeds: the concert for 15 s, and `city --servers 16 --tls --wobble 20` for 10 s. The host withheld 5 core-seconds from the first pair's second run, and under 1 from the others.

| | 3fb8a010 | c4d62f4c |
| --- | --- | --- |
| the concert's misses, in thousands | 96; 212; 250 | 934; 830; 72 |
| the servers' cores | 17.8 to 18.1 | 18.2 to 18.7 |
| the busiest thread | 0.92 to 0.93 | 0.75 to 0.79 |
| bytes an update | 6.6 to 6.8 | 6.9 to 7.0 |
| views that moved without their avatars | 255 to 313 | **1,580 to 1,971** |
| the city | clean, on 9.4 to 10.0 cores | clean, on 9.1 to 10.2 |

We suspect [the slower evening out](evening-a-team-out.md): what the logins leave uneven is now mended during the timed part, with fans on the wrong servers meanwhile. That change was measured only with 14,000 fans and a kill. It has not been timed alone with 20,000.

### Untraced

- Of 200 fresh `--overload` seeds, 14200045 and 14200146 have up to five states that are a few milliseconds late after the overload. Both pass at 27aba636. No other seed was run on both commits, so we don't know whether such seeds have become commoner.
- The outside checker reported one `flicker` of a child, in `two-slow` with seed 83, on a machine with a load of 70. Its report was lost. [It has been traced since](the-check-of-0-3.md#alarms-that-were-traced), and is no bug.

## Huge pages, again

They stay off. In the view's harness they save 9%.

| machine | with `thp:always`, against without |
| --- | --- |
| EPYC, 20,000 fans, three pairs on hosts that withheld nothing | 41,000 misses against 43,000; 182,000 against 520,000; 23,000 against 116,000. The servers' cores were the same within 1%, and the bots' 0 to 4% fewer. |
| Ice Lake, three pairs | Worse in each. In two, the host withheld 18 and 51 core-seconds against none, we think to back the new pages. |

## Wrong guesses

- **That a longer tick would buy as much as it saves in frames.** A frame then carries more distant objects, so a tick of 200 ms saved far less than half.
- **That the misses of a full machine were for want of cores.** Most were [threads that yielded](no-cliff.md#threads-that-yield).
