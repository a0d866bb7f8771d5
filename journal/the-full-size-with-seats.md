# The full size, with seats that follow CPU

## The question that only separate machines can answer

[The last runs](the-full-size-again.md) were invalid and late. Half of the machines lost CPU, and our own answer to that moved 120,000 views.
Now a robbed server gives up only the views that it has no seat for, and a view moves only once its taker has time.
**Does the whole city then stay at rest under real theft, is its run valid, and are a kill and a cut over within 5 s?**

Slowed time has no theft and no network. On 64 machines only two servers were ever found slow, which is too few to show a chain of moves. So it takes all 256, on machines of six cores or more, as in the best run so far.

## The second question

The first run cut the misses to a seventh, but some 25 servers gave up nearly all their views for bursts of theft. Since then a spike costs no seats, and a cut that went too far is taken back.
**Do fewer views move now, and is anything worse for it?** Only real theft has those bursts, so it takes the same cluster again.

## The runs

    meridian bench city --side 32 --servers 256 --machine-mb 105 --seconds 60 --tls --links 40 --wobble 20 --faults kill-and-cut --rig ...

Each is one run, on a cluster of its own of shared EPYC machines with six or eight cores: 312 for the first and 302 for the second. They cost 312 and 281 core-hours. Both builds had no link-time optimisation across crates.
The method and the limits are [those of the first table](where-the-time-goes.md#method). **The second run's machines were far better, so the two don't answer the second question.** The first compares with the release's run, whose machines lost as much.

| | the limit | [the release's](the-full-size-again.md#the-releases-runs) | 3f94c99c, seed 8801 | dea432ca, seed 8802 |
| --- | --- | --- | --- | --- |
| **verdict** | | invalid, and late | **invalid, and late** | **invalid, and late** |
| CPU withheld; machines that lost a fifth for a time | | 12.5%; 127 | 12%; 179 | 5%; 51 |
| lost, wrong or out of order | none | none | none | none |
| misses; without those machines | none | 11,212,716; 1,182,098 | 1,634,614; 115,432 | 961,122; 41,452 |
| late states; late enters and leaves | none | 7.3%; 9.1% | 1.1%; 2.2% | 0.6%; 1.3% |
| changes refused or answered late | none | 516,883 | 87,723 | 80,057 |
| the kill's own trouble; the cut's, in s | | 17.2; 9.1 | 8.9; 5.2 | 5.4; 5.4 |
| the servers' cores | about 60 | 287 | 245 | 231 |
| verdicts that a server was slow | | 89 | 14 | 14 |
| helpers named; views displaced | none | 158; 119,422 | 62; 47,693 | 32; 16,579 |
| a server's packets a second with its peers | the goal is 3,000 | 8,148 | 5,776 | 4,943 |
| **Requests**, in ms at p50; p99; p99.9 | | | | |
| the answer to a change | 43 | 68; 366; 1,186 | 46; 187; 602 | 41; 166; 511 |
| the age of a state | 95 | 131; 1,458; 3,622 | 111; 455; 2,110 | 107; 279; 1,555 |
| sight lag | 95 | 137; 812; 1,834 | 120; 334; 1,057 | 114; 321; 766 |
| **Stages**, as each server's mean in ms: the median server; the 90th percentile; the last | | | | |
| the fsync | | 1.4; 3.6; 20 | 1.2; 2.4; 12 | 0.9; 1.5; 4.8 |
| the commit | 3.4 | 9.8; 18; 107 | 6.9; 11; 75 | 5.0; 7.2; 19 |
| the feed to a mirror | 1 | 12; 28; 161 | 9.2; 15; 75 | 7.6; 9.2; 121 |
| a step of the views, of 20 ms | | 6.8; 11; 19 | 4.8; 8.0; 13 | 4.2; 7.1; 14 |
| **The machines' time**, bots included: the nine tenths with the quickest commits; the rest | | | | |
| computing | | 21%; 16% | 15%; 12% | 15%; 14% |
| in the kernel | | 27%; 25% | 20%; 20% | 18%; 21% |
| withheld by the hypervisor | | 10%; 34% | **10%; 31%** | **3%; 24%** |
| idle | | 42%; 25% | 55%; 37% | 64%; 41% |
| **A thread's time** on those nine tenths: computing; in the kernel; waiting for a core | | | | |
| the front | | 21%; 20%; 14% | 18%; 18%; 5% | 17%; 19%; 2% |
| the views | | 29%; 2%; 10% | 26%; 1%; 4% | 25%; 1%; 1% |
| the host | | 23%; 7%; 13% | 19%; 6%; 5% | 15%; 4%; 2% |

The answer's median is under its limit, since services, which are in the datacentre, make half of the changes.

## What stands in the way

**The tail is the hypervisors'.** 93% and 96% of the misses went through a machine that was then losing a fifth of its CPU, and misses went on all through both runs. So a fault's "own trouble" is mostly theirs, and neither run shows whether a kill is over within 5 s.
The second run missed five times as many deadlines as [the best earlier one](the-full-size-again.md#the-city-on-6eda687e), whose machines lost as much on average. Five of its machines lost 29 to 52% over the whole minute, though all had passed the probe. We can't rule out that keeping work on such a server for longer costs more than it saves.

- **A robbed machine is mostly blamed for its network**: 11 of 14 verdicts, and then 8 of 14. Its tunnel runs on the same cores. Such a server still gives everything away.
- **The worst misses wait 4 s for a viewer's turn**, on a robbed server. That was so in both runs. [It was most likely a paced client's budget](overdue-beats.md#the-4-s-for-the-viewers-turn).
- One server was still slow, and so not ready, as the second run ended.
- The bots of a robbed machine fall behind with it, which no server can mend. A valid run needs dedicated cores.

The concert was not added, since the city has had no valid run.
