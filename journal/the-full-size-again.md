# The full size, again

## The question that only separate machines can answer

[The last runs](where-the-time-goes.md) were invalid and late. Since then [the coordinator goes by seats, and a takeover is no rush](the-city-at-rest.md), and [a robbed machine gives its work away](stolen-cpu.md).
**Does the city now stay at rest on 256 machines, and what do its remaining misses wait for?** One machine plays that size only in slowed time, with no stolen CPU and no network, and no smaller cluster has 255 peers.

Last time most machines had four cores, for a server, its bots and two tunnels. Each of a server's threads then waited for a core for a seventh of the time. So these have at least six.
Machines that lose CPU are reported [as before](the-rig.md#machines-that-lose-cpu).

## The city, on 6eda687e

    meridian bench city --side 32 --seed 7701 --servers 256 --machines 290 --machine-mb 105 --seconds 60 --tls --links 40 --wobble 20 --faults kill-and-cut --rig ...

It ran on shared EPYC virtual machines, of which 20 had eight cores and the rest six. The control is `city --side 8 --servers 16 --seed 7702`, on 20 of the same machines. Both cost 271 core-hours.

| | 32f9ab64, on four cores or more | 6eda687e | the control |
| --- | --- | --- | --- |
| verdict | invalid, and late | **invalid, and late** | invalid, and late |
| lost, wrong or out of order | none | none | none |
| misses; without the machines that lost CPU | 2,857,369; 1,807,183 | **176,741; 11,389** | 12,938; 10,756 |
| late states; late enters and leaves | 1.8%; 5.7% | 0.11%; 0.16% | 0.04%; 0.41% |
| changes answered late | 608,678 | 6,579 | none |
| sight lag at p50; p99; p99.9, in ms | 132; 464; 4,573 | 114; 200; 296 | 112; 200; 317 |
| helpers named; views displaced | 45; 29,203 | **0**; 7,357 | 1; 4,022 |
| the servers' cores; viewers a core | 270; 1,111 | 226; 1,325 | 13.1; 1,436 |
| a server's packets a second with its peers | 6,147 | 5,391 | 2,881 |
| machines that lost a fifth of their CPU for a time | 57 | 75 | 7 |
| the kill's own trouble; the cut's, in s | 6.8; 10.2 | 5.2; 7.3 | 6.0; 1.1 |

The code and the machines both changed, so we can't say what each gained. A viewer costs 1.08 times what it does in the control.

**The city stays at rest, and its misses are the hypervisors'.** 94% of them went through a machine that was then losing a fifth of its CPU or more. Misses of that kind went on all through the run, so a fault's "own trouble" here is mostly theirs.

- **Half of all misses belong to one machine**, which lost 48% of its CPU. Its server was found slow after 9 s of trouble, and gave everything away. That didn't help its viewers, since their bots were played on the same machine, and now had to use its network too. A rig with bots beside their servers can't show that a slow server's players recover.
- **Giving work away leaves gaps.** As three slow servers did so, some of their viewers had no frame for 0.8 to 1.7 s. So did viewers in the control, 5 s after its busiest server was killed.
- **The probe foretells most of the trouble.** Of the 48 machines that lost over a tenth in it, six had full networks later. Of the other 208, two had. There had been only 34 spares, so `rig size` now asks for one in three, and a machine that keeps its CPU is preferred to a smaller one that doesn't.

## The question for the release

The concert has not run at this size since [the owner became cheaper](the-owners-thread.md) and [its views settle](views-that-settle.md), and on 28 servers [it had no slack](the-concert-on-separate-machines.md#again) for machines that lose CPU.
**Does it hold among 256 servers, where it can take more helpers? Is the city's run valid, given enough spares to leave out the machines that the probe foretells? And how long are players away after all servers die at once?**
One cluster answers all three. It has as many spares as 2,048 cores allow, so most machines have five cores or six. Each server gets seats for about 760 fans, where it had 1,000.

## The release's runs

Both are 43a93615, on one cluster of 374 shared EPYC machines of 5 to 8 cores, which cost 570 core-hours. The concert had the seed 7721, `--machine-mb 80`, `--faults kill-owner-and-cut` and a fan-out of 4. The city had 7722, and was otherwise as above.
The method and the limits are [those of the first table](where-the-time-goes.md#method).

| | the limit | the city | with the concert |
| --- | --- | --- | --- |
| **verdict** | | **invalid, and late** | **invalid, and late** |
| lost, wrong or out of order; sessions ended | none | none; none | none; none |
| the servers' cores | about 60; 66 | 287 | 311 |
| **Requests**, in ms at p50; p99; p99.9 | | | |
| the answer to a change | 43 | 68; 366; 1,186 | 78; 1,498; 4,973 |
| the age of a state | 95 | 131; 1,458; 3,622 | 1,310; 6,029; 7,904 |
| sight lag | 95 | 137; 812; 1,834 | 284; 4,746; 6,448 |
| a teleport | | 205; 1,744; 1,877 | 248; 2,480; 7,546 |
| late states; late enters and leaves | none | 7.3%; 9.1% | 24%; 54% |
| misses; without the machines that lost CPU | none | 11,212,716; 1,182,098 | 44,119,990; 2,316,093 |
| changes refused or answered late | none | 516,883 | 6,207,729 |
| the kill's own trouble; the cut's, in s | | 17.2; 9.1 | 10.4; 10.6 |
| **Stages**, as each server's mean in ms: the median server; the 90th percentile; the last | | | |
| the fsync | | 1.4; 3.6; 20 | 1.4; 3.0; 20 |
| the commit | 3.4 | 9.8; 18; 107 | 9.1; 17; 176 |
| the feed to a mirror | 1 | 12; 28; 161 | 13; 38; 227 |
| a step of the views, of 20 ms | | 6.8; 11; 19 | 7.1; 17; 30 |
| **The machines' time**, bots included: the 230 with the quickest commits; the other 26 | | | |
| computing | | 21%; 16% | 22%; 18% |
| in the kernel | | 27%; 25% | 29%; 26% |
| withheld by the hypervisor | | **10%; 34%** | **9%; 27%** |
| idle | | 42%; 25% | 40%; 28% |
| **A thread's time** on those 230: computing; in the kernel; ready but waiting for a core | | | |
| the front | | 21%; 20%; 14% | 22%; 20%; 15% |
| the views | | 29%; 2%; 10% | 33%; 2%; 12% |
| the host | | 23%; 7%; 13% | 23%; 7%; 15% |
| machines that lost a fifth of their CPU for a time | | 127 | 127 |
| verdicts that a server was slow | | 89 | 96 |
| helpers named; views displaced | none in the city | 158; 119,422 | 162; 126,321 |
| a server's packets a second with its peers | the goal is 3,000 | 8,148 | 8,714 |

**Both are far worse than the city of 6eda687e, and so were the machines.** The hypervisors withheld 12.5% of all CPU, against 6.2%. The threads waited for a core five times as long, and the spares were no better than the rest.
Our guess was wrong: a larger cluster of smaller machines gave no better choice. In the concert the bench's own machine lost CPU too, and every network is measured by pings to that one.

- **Slow servers came first.** In the city, 19 were found slow before the first team was founded. With 6eda687e there were ten verdicts in all.
- **Then one of our own rules made more work.** Since [D203](bugs/d203-a-stand-in-gets-no-help.md), a stand-in that runs out of time founds teams. 49 did, 181 times, and most had only been robbed themselves. Each member mirrors more land, and sends heartbeats to every peer more often.
  So a stand-in now founds such teams only while at most four servers are slow. That has a test, and **has not run at this size**.
- **Giving work away doesn't help when half of the machines lose CPU.** Each verdict moves a thousand views and their connections, and 30 s later moves them back.

**The stop of all servers was not run**, since the budget was spent. From an empty start, every server was ready 4 to 5 s after its process began, and the bench had its 300,000 viewers in 18 s later, at its own pace.

## The code, or the machines?

The city then missed 60 times as many deadlines as with 6eda687e, on machines that lost twice as much CPU. **Did the code get worse?** Only real theft can say, with both commits in turn on the same machines.
The smallest cluster on which a server has distant peers, as at the full size, has 64. So `city --side 16` runs on 64 machines of six cores with no spares, three times with each commit.

**Only one pair ran.** The second seed's city needed 69 machines, so the bench refused it, and we noticed that only when the budget was gone. It cost 116 core-hours. Both runs had the seed 7751, 30 s and no fault, and both were invalid.

| | 6eda687e | 3ebfad0a |
| --- | --- | --- |
| CPU that hypervisors withheld | 8.5% | 8.2% |
| misses; without the machines that lost CPU | 21,498; 3,342 | 55,079; 2,739 |
| changes answered late | 1,279 | 621 |
| sight lag at p99, in ms | 458 | 179 |
| verdicts that a server was slow; helpers | 2; 0 | 2; 0 |
| a server's packets a second with its peers | 3,739 | 3,230 |

That shows no sign of a sixtyfold loss in the code, and it is too little to rule out a smaller one.
