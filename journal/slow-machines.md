# Machines of unequal speed

**Later correction:** the separate machines of this entry were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given for their misses are our guesses of the time.

## Problem

Work was reckoned in bytes, at the speed of the machine that we wrote it on. On 16 small machines the concert had steps of up to 62 ms while their other cores,
and four whole servers, stood idle. On one machine, one server of eight had about a quarter of the others' viewers.

## Options

| | result |
| --- | --- |
| **A team also fills a member that is under 85% of its mean** (9f0dc1e) | Xeon, seed 77001: `late`; `leaked`; `stale` went from 185; 222; 3,901 to 1; 0; 4, at the same CPU. One run each |
| Borrow more threads once steps pass 14 ms (a0c7ee0, removed in 7ca11ac) | 7,000 fans on an EPYC: 8.06, 7.97 and 8.15 cores became 10.06, 10.19 and 8.82, for about 15 ms at p99.9. `storm` took 12% more |
| **Borrow more only while steps overrun** (7ca11ac) | Steps that fit cost what they did |
| A load counts double while steps are late | That was the rule before. It goes on and off, and left those four servers idle |
| **A load's weight grows for as long as steps overrun, up to four times** (7c70707) | Below |

`concert --side 4` on 16 machines of 4 cores, with 30 for the bots, seed 1596676152, one run each:

| | servers in use | steps, ms | sight lag: p50, p99, p99.9, max | `late`; `leaked`; `stale`; `refused` |
| --- | --- | --- | --- | --- |
| more threads only | 12 | 14 to 62 | 132, 300, 452, 1,379 | 8,446; 15,652; 130,908; 0 |
| with the weight, and the fix below | 16 | 13 to 19, and one of 30 | 144, 272, 342, 657 | 7,918; 9,094; 166,573; 1,468 |

The same runs showed 3,000 redirects a second, of which 80 were followed. A viewer that was shed was told again at each review, and gave up each move for the next.
It now gets 2 s (08c0922).

## Choice

The bold rows, in `front/effort.rs`. Threads come first, since they are there at once and move nobody. The worst lag halved, but **the count of misses did not fall**.
What is left is a tail just past 250 ms, and the half second in which a new helper takes in 70,000 objects.

**It has a price where there are no idle cores to borrow.** With the whole concert and its bots on one Xeon, for 15 s on seeds 66121 and 66122, the servers took 16.7 and 17.1 cores
with neither rule, 17.2 and 17.3 with the weight, and 17.7 and 17.4 with the threads. Sight lag at p99.9 was 195 and 207 ms, 206 and 202, and 211 and 210. We kept both, since a server should have
a machine to itself. A server that noticed whether its borrowed threads got to run would have the best of both.

## Wrong guesses

- **That the crowd's owner was the limit** on separate machines. With the concert alone it isn't. Its helpers' steps are.
- **That 18 machines were enough for the bots.** They were saturated, and two runs that we made with them say nothing about the servers.
- **That shorter steps are worth more cores.** Below the step's own length they are not.
