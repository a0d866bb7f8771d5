# A thread for the views, and teams by measured room

**This design is built, but it is not in use.** It runs from d5c93d7 to 09c89d0, and f65543a takes it out. `git revert f65543a` brings it back, with its tests and documents.
It nearly holds the concert on 24 uneven servers, where the present design fails badly. But it made two other rows of the scoreboard worse, and it fails an overload seed that the present design passes.

## Problem

The present balancer estimates a server's work from counts, and each overloaded server looks for help on its own. So a slow machine is given as many fans as a fast one, and can't get rid of them.
One thread, the front, reads the sockets, takes in the feeds and starts the frames, so a server is late long before its cores are full.

At c20d459, `concert --servers 24 --uneven` in slowed time had 834,617 `late`, 2.5 million `stale` and 2.5 million refused changes. Its slow owner fell so far behind that 190,165 states were still wrong when the run ended.

## What was built

| part | design |
| --- | --- |
| Threads | The mirror, the index and the views have their own thread, and get the feeds straight from the host. The front keeps the sockets, the sessions and the gateway. Each begins a batch alone, and wakes its pool only if the batch would take over 3 ms. |
| Room | A server measures how busy each thread is, and aims to keep the busiest one half busy. What is left of that half is its room. Nothing is estimated from counts. |
| One decider | A region's usual server names helpers when the whole team has no room, and lists them in its heartbeats. A new view goes to the roomier of two members that are drawn by lot. |
| Arrivals | New views begin only in the time that running views leave. |
| The owner | Once four servers share a region's viewers, its owner serves none. An owner that is still too slow passes the region to a clearly faster follower. |

By a quick count, that leaves about 22 control loops that react to load. There were 27 at b2a2ed5, and the goal is 14.

**Not built:** dealing viewers by patches of land, and mirrors that hold only what a patch can see. In the view benchmark (seed 5), a helper whose fans were dealt by lot took 0.47 cores, 0.46 million changes a second and 24.8 µs a frame.
With a patch, it took 0.26 to 0.33 cores, 0.21 to 0.25 million changes and 17 to 21 µs. But the owner encodes its changes once for all helpers, and a feed for each patch would end that. Nobody has measured that cost.

## Where it is better

These are single runs, and the local ones shared their machine with builds. They show a direction, and meet no goal.

| run | present design | new design |
| --- | --- | --- |
| `concert --servers 24 --uneven --links 40 --slow-time 3`, on different seeds | 834,617 late, 2.5 million stale | 16 stale, on 30.5 cores (seed 2076613038). The views' thread was at most 61% busy on a fast server, and 85% on a slow one |
| `concert` on 24 separate machines of 4 cores, with TLS and a real 40 ms round trip, seed 1586902408 | 304,537 late, 321,289 leaked, 4,838,125 stale, 17,803 refused. State age 22.3 s at p99.9, on 22.1 cores | 37,684 late, 19,411 leaked, 528,435 stale, none refused. State age 3.7 s, on 30.9 cores |

On the separate machines, the network's tunnels took about 1.1 cores of each. Both versions ran on the same machines.

## Where it is worse

These are three pairs of runs in turn, on an otherwise idle virtual machine of 32 cores, with seeds 27100 to 27102. The new design was at 53726a3. The machine is slower than the scoreboard's, and its own host delayed it at times.
A star marks a run that the bench called invalid.

| run | present design: stale | new design: stale | present: cores | new: cores |
| --- | --- | --- | --- | --- |
| `city --servers 16 --tls --links 120 --faults hiccups` | 8,471; 41; 11 | 411,989\*; 3,487,362\*; 3,467 | 14.2; 13.4; 13.1 | 15.7; 17.2; 15.0 |
| `concert --servers 8` | 3.7; 4.3; 1.0 million | 5.2\*; 5.1\*; 5.4 million | 17.6; 15.5; 17.6 | 18.8; 18.9; 18.9 |
| `fleet --servers 6 --tls` | 14,400; 1,184; 0 | 0; 122,165; 0 | 13.5; 11.9; 12.2 | 12.2; 15.0; 12.9 |

In the third concert, the new design also ended with 140,982 states still wrong. In the fleet, its views' thread was 78 to 89% busy, where the goal is 60%.

In the city, the new design moved 1,707, 166 and 2,252 views for balance, and the present one moved 4, 2 and 7. On the scoreboard's machine, at 09c89d0, its busiest thread was 36% busy. There it moved 8 views, and had 10 `stale` (seed 930093899).
So our guess is that on a slower machine a hiccup pushes a thread past its half, and the moves that follow cost more than they save. That has not been traced.

Three more pairs, with seeds 27200 to 27202, compared 15e985f with the new design's last commit, 09c89d0. All six runs were valid, and the new design was again worse in every pair.

| run | present design | new design | present: cores | new: cores |
| --- | --- | --- | --- | --- |
| the city with hiccups, stale | 508; 71; 83 | 711; 2,992; 3,665 | 13.3; 13.2; 13.0 | 13.5; 13.6; 14.3 |
| the concert on 8 servers, late | 144,086; 98,581; 147,600 | 887,619; 582,543; 810,501 | 17.4; 17.8; 17.6 | 19.2; 18.8; 18.8 |

This time the city moved only 11 to 58 views, so moves can't be its whole trouble. Its sight lag at p99.9 was 3 to 9 ms longer, which may be the cost of passing through one more thread.
The concert's state age at p99.9 was 15 to 84 s, against 18 to 26 s, and its third run ended with 321,177 states still wrong. So when no server has room, the new design degrades worse than the present one.

**Overload seed 281** pauses a near object for 5.5 s, where 5 s are allowed and the present design takes 3.9 s. A server returns in the middle of a general squeeze, and is given four regions, five views and three writers within four seconds.
Two of the writers send their backlogs again, which keeps its front silent for 1.8 s, so they leave again. The present balancer moves no writer during a general overload, and the new one had lost that rule.
With the rule back (09c89d0), the same seed fails by a viewer's pause of 5.7 s, whose cause we didn't find. Of `simulate --overload 7100000 --count 200`, 7 seeds miss a deadline with the present design, and 10 with the new one.

## The other rows that were tried

Each ran once, on the 24 uneven servers, and each misses its goal.

| run | result |
| --- | --- |
| Logins at 1,000 a second (seed 3526086237) | 88,768 late and 1,186 refused. The 20 cores that it had were full |
| `crowd-sudden` at twice its rate (seed 2279814793) | 1.6 million late. The usual server took 3,400 views, and the fronts were full with relaying |
| Killing the owner (seed 3531104324) | A pause of 8.7 s. A slow server won the election, and 22 helpers' snapshots began again |
| Killing a follower and a helper (seed 346102878) | A pause of 5.0 s, and 111,652 stale, mostly from one slow server's front before the first kill |
| The view benchmark, on 8 cores against 1 | One core serves 2,750 fans on time. Eight served 15,000 just late, at 21.2 ms a step, in the one undisturbed run |

`crowd-spot`, `stampede`, a power loss on separate machines, and the worlds of 64 and 256 servers were not run.

## Wrong guesses

- The first version had every server without room ask for help. Everyone recruited everyone, 12,000 views moved, and 261,000 changes were late. A server's want of room must be capped by what its views cost, since helpers can take nothing else.
- On separate machines, servers without room passed 1,267 views a second among themselves, and that work kept them full. A view must move only to real room.
- We expected the viewers to be the owner's only trouble. A slow owner's host was 96% busy with the region's changes alone, and 223,000 were late until it could give the region away.
- With a thread of their own, the views outran a slow front, and made its steps several times as long. Two threads that share a CPU quota need to wait for each other.
- We compared the new design with the old one on the ordinary rows last. That should have come first, and for the threads alone, before the balancer changed too.

## What to do next

1. Bring the threads back without the new balancer, and compare the city with hiccups on a slow machine. That tells which half made it worse.
2. Find why a cluster with no room falls so far behind. It should refuse logins, and keep its promises to those who are in.
3. Let a server ask for help only when it is busier than its peers, as well as short of room. In a cluster that is evenly half full, no move can help.
4. Give a server that returns during an overload its work by degrees.
5. Have the helpers' feeds carry on across a change of owner, as they do in [a planned one](carrying-on.md), and send no new snapshots.
