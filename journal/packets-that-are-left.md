# The packets that are left

## Problem

At full size a server exchanges about 6,000 packets a second with its peers, and the goal is 3,000. [The kinds](packets-by-kind.md#why-we-stopped-short-of-the-goal) are known. **The goal is not met.**

## What they cost

[The machines](where-the-time-goes.md) spent more time in the kernel than in computing, and we took the peers' packets for a large part of that. But the hosts send nearly all of them, and a host's thread was in the kernel for 6% of its time.
A front's, which has the clients' sockets, was for 23%. The bots and the tunnels had most of the rest. So half of the packets are worth about 3% of a server's core, and some work in interrupts that we didn't measure.
No machine's network was full for their number: the fullest had lost CPU.

## Options

| option | saves, in and out | verdict |
| --- | --- | --- |
| A moving view carries the ids that have left it in the last 5 s, and its floor is that much older | about 1,100 | Not built. It puts a log on every viewer's path of leaves, and the floor also decides events and drops. [A teleport no longer waits](the-city-at-rest.md#a-teleport-and-a-distant-slow-server) for those answers without it. |
| A floor for each region, from the last mirror | the same | Wrong. An object can reach that mirror through regions that it never heard from. |
| Ask only the regions that hold something back | under half of that | It costs a teleport's distant objects two steps, and the median teleport already takes 207 ms of its 250. |
| Datagrams for ships' deliveries and for questions | about 1,400, in TCP's acknowledgements | Not built. It is a second transport, with its own keys and ports. |
| Speak to idle peers once in 15 s | about 220 | Not built. Helpers are chosen by those counts. |
| **Speak to at most seven idle peers with each heartbeat** | none at 256 servers, and all growth beyond 280 | Built. |

Even the first and the fourth together would leave about 3,500.

An announcement had made all idle peers due together, so a server of 256 sent 255 heartbeats at once, every 4 s, and so did every other. In the simulator, the second with that burst had 1,672 packets, and now has 1,028.

## Work that still grows with the cluster

A thin simulated server among 256 takes about a tenth of a core, with cold caches. Nearly half of that is in some twenty walks over all peers, streams or regions, of which none has over 5%.
We shortened one, which asked at every step whether the cluster is full. Every mirror still subscribes to every server, and leases and echoes are still two mechanisms.

The story of 1,024 thin servers was stopped after 41 minutes of one core and 12 GB, before it had counted anything. So that size is not shown.
