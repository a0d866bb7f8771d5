# Noticing a machine that has lost its CPU

## Problem

[At full size](where-the-time-goes.md), two machines lost half of their CPU to their hypervisors. They were found slow after 47 and 52 s, and still had their viewers at the end. On one, a step of the views took 11.7 s.

## How we knew

The machines' own samples show both causes. This is server 98. Each thread's cell has the percent of the time in which it ran, and in which it waited for a core.

| second | withheld by the hypervisor | load | front | views | host |
| --- | --- | --- | --- | --- | --- |
| 101 | 10% | 64 | 43, 40 | 32, 34 | 24, 41 |
| 113 | 38% | 161 | 38, 54 | 26, 46 | 28, 49 |
| 133 | 63% | 316 | 24, 48 | 23, 42 | 22, 56 |
| 147 | 73% | 427 | 24, 57 | 22, 42 | 20, 48 |
| 151 | 68% | 341 | **1, 17** | **2, 12** | 12, 79 |
| 159 | 70% | 1,457 | **1, 16** | **2, 16** | 8, 87 |

1. **A server took itself to be short of CPU only if it used under half a core.** This one still used two thirds of one, at a load of 400. A simulated server uses 0.4 cores when it is well, so no story had shown that.
2. **[The host went first](rounds.md) as soon as it used less.** The other threads then waited for as long as the host had work, and its bound of 5 s began again with each turn. Under a hypervisor that gains the host nothing, and they neither ran nor asked to.
   Nor could the front send its clients away. Borrowed threads had no part in it.

The simulator now has `Fault::Steal`, which slows each thread by itself, and its stories double all prices. With 35 or 25% of each core, none of twelve servers was found slow in 10 s. With 15%, the load rose from about 500 to 1,600 once the host went first, and views stayed for up to 10 s.

## The design

**The host measures what it is denied.** It knows for how long it was in a turn or overslept, and the kernel says how long it ran. The part that was *withheld* goes into heartbeats. That shows a hypervisor, a quota and a neighbour alike, with no file of `/proc`.

**A server that lags is slow** if all this holds for half a second:

- Its load is 100 or more. It must be 150 if no peer that is at ease uses more CPU than it gets, or once one server in eleven rests.
- It uses under three quarters of the cores that it started with, so it isn't waiting for itself.
- Over two thirds of its peers are *at ease*: under a load of 66, on machines that are a third quicker. For a member of a crowd's team, only that team counts.
  Once its own load is 250, any peer under 100 will do.

It then gives all its work away, as before. Its seats don't shrink: its regions' commits would still wait for it, and that would be one more loop. A crowd's helper is no exception, and leaves its team as a dead one does.

**The host no longer goes first.** That rule hid another fault. A starved host saved, in each turn, all the entries that had come during the last. So its turns took 4, 9 and 32 ms of CPU, where it had 7 ms a second, and its verdict needs three turns.
Now a host that is about to be found slow drops other leaders' entries, as it already proposed none of its own. So does its first late turn, which comes before any meter has risen.

## What each gains

3a90e2a3 has the switches. Each cell has the mean pause in seconds, of six or twelve simulated cities. **The rules were chosen on these.**

| one of six servers has this much of each core | 35% | 25% | 15% |
| --- | --- | --- | --- |
| before | never found | never found | 3.1 |
| the new verdict | 2.2 | 1.9 | 3.4 |
| and no host first | | | 1.7 |

| two of four servers have this much of what they need | 3% | 2% |
| --- | --- | --- |
| before | 3.8 | 4.2, in [its own entry](rounds.md) |
| no host first | 4.2 | 6.0 |
| and a suspect drops entries | 3.2 | |
| **and so does its first late turn** | 3.3 | 3.3 |
| the same, with the host first until its regions have gone | 2.9 | |

The last row is better, and was not kept: it is a loop, and it stops a server's viewers on real machines. With all four servers at 12% the mean is 4.4 s, as it was.

## What failed

- **Asking that the server use less CPU than it once did.** That was to tell a robbed machine from a full one. But only the busiest thread falls behind, and the others use as much as ever. Five of six servers at 35% were never found.
- **A bare majority of peers at ease.** When all four servers lacked a tenth of their CPU, the least busy still kept up, and the busiest gave them work that they had no room for. States were 740 ms old at p99.9, against a limit of 500.
  Two thirds made that 590. The higher load for the busiest server mended the story, though in 3 of 15 such cities one server still rests, at a cost of up to 1 s.
- **Counting any peer that was on time as at ease** (74f356b2). In a concert on 28 servers of separate machines, five were found slow that had lost nothing to their hypervisors. Their five cores were full of their own threads and their bots, at loads of 100 to 200.
  Each gave all its 1,300 views to a team whose loads were 60 to 80. Now those who would get the work must have room. By that run's mean loads, half of the team had, so the five would stay unless they reached 250. **That has not been run on such machines.**
  In the full-size city's samples, 42 of 256 servers reached a load of 100 and 12 reached 150, which is why the bar rises once many rest.

## On real processes

    meridian bench city --side 4 --servers 4 --scale 0.8 --tls --links 40 --seconds 16 --seed 8102 --witnesses 60 --faults slow:SHARE:10

These are single runs of development builds, each on eight cores beside the others. Misses count from 5 s into the fault. All on the right, and the last on the left, were **invalid**, since their bots were late.

| share | before: misses; regions moved | after |
| --- | --- | --- |
| 0.7 | 86,744; none | 44; all |
| 0.5 | 155,117; none | 404; all |
| 0.25 | 34,851; all | 0; all |

These are of 86accf87 in a release build, on an idle EPYC of 32 threads. In each, only the one server was found slow, and all its regions moved. The trouble lasts from the fault until its last miss, and the goal was 2 s.

    meridian bench city --servers 16 --tls --links 40 --faults slow:SHARE:8 --seconds 14 --seed SEED

| share | seed | verdict | the trouble |
| --- | --- | --- | --- |
| 0.7 | 8301 | clean | **3.5 s** |
| 0.5 | 8302 | clean, but invalid | 1.9 s |
| 0.25 | 8303 | clean | **2.9 s** |

On such a machine at 2e7a4793, nobody was found slow in three concerts of 18,000 fans on eight servers, of which two were late, nor in twelve cities of 16 servers with hiccups.

The check of promises ran once for each cell, on four quiet cores. Each has the longest pause of a near object in seconds, and how many were over 5 s. The right is 8bb9df33, which has other changes too.

| fault | 27aba636 | after |
| --- | --- | --- |
| `squeezetwo60`: two servers of five among 60 busy loops | 5.6; 104 | **under 5**. Frames paused for 3.6 |
| `squeezeone12` | | under 5. A set paused for 2.8, and frames for 1.4 |
| `crawl+kill10`: a crawling disk, and a kill | under 5 | under 5 |
| `pinch20`: all five on one core with 6 busy loops | 11.2; 375 | 11.1; 13 |
| `stutter15`: all five, stopped again and again | 13.8; 365 | 12.0; 172 |
| `squeeze20`: all five on one core with 60 | 20.6; 1,035 | 20.8; 1,307 |

On a machine with a load average of 70, `squeezetwo60` paused for 35 s, since the other three servers were overloaded too.

## Left

- **All servers short of CPU** is hardly better. The worst pauses that we traced were of attachments, and of a viewer that was changing regions. An attachment's visit must end within 2 s by stamps, which an overload doesn't stretch.
- **A crash in a deep squeeze.** Each of three survivors has 86 ms of CPU a second. The dead server's connections, views and mirror cost about 1 s, which is 4 s of all their time, if it were spread evenly.
- **A server that lags a little gives away all or nothing.** One that stays misses deadlines.
- With two or three of nine simulated servers robbed at once, the last was found after 1.7 to 4.7 s.
- A robbed server comes back after 30 s whether or not its machine is well, and a relapse costs its viewers another 2 s.
- Of the 200 seeds from `14200000 --overload`, none paused near objects for over 4.9 s, but two failed. In 14200045 and 14200146 a third of the servers are throttled for 1 to 3 s, and one to five states are a few milliseconds late over 5 s afterwards.
  Both pass at 27aba636. That was [D203](bugs/d203-a-stand-in-gets-no-help.md).
