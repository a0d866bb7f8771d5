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

- Its load is 100 or more. It must be 150, unless some peer that is at ease uses more CPU than it gets.
- It uses under three quarters of the cores that it started with, so it isn't waiting for itself.
- Over two thirds of its peers are *at ease*: on time, on machines that are a third quicker.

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

## On real processes

    meridian bench city --side 4 --servers 4 --scale 0.8 --tls --links 40 --seconds 16 --seed 8102 --witnesses 60 --faults slow:SHARE:10

These are single runs of development builds, each on eight cores beside the others. Misses count from 5 s into the fault. All on the right, and the last on the left, were **invalid**, since their bots were late.

| share | before: misses; regions moved | after |
| --- | --- | --- |
| 0.7 | 86,744; none | 44; all |
| 0.5 | 155,117; none | 404; all |
| 0.25 | 34,851; all | 0; all |
