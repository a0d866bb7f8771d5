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

## The code, or the machines?

The city then missed 60 times as many deadlines as with 6eda687e, on machines that lost twice as much CPU. **Did the code get worse?** Only real theft can say, with both commits in turn on the same machines.
The smallest cluster on which a server has distant peers, as at the full size, has 64. So `city --side 16` runs on 64 machines of six cores with no spares, three times with each commit.
