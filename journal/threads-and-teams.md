# A thread for the views, and teams by measured room

The concert is 20,000 fans and 50,000 objects in one region. This entry records how a cluster now shares it out, and how far that holds.
**It holds on 24 uneven servers in slowed time, also through kills, but sudden crowds still miss a few deadlines there. On 24 separate machines it still misses deadlines**, though far fewer than before.

## Problem

The old balancer estimated a server's work from counts, and each overloaded server looked for help on its own. So a slow machine was given as many fans as a fast one, and couldn't get rid of them.
One thread, the front, read the sockets, took in the feeds and started the frames, so a server was late long before its cores were full.

At c20d459, `concert --servers 24 --uneven` in slowed time had 834,617 `late`, 2.5 million `stale` and 2.5 million refused changes. On 24 separate machines it had 304,537 `late` and 4.8 million `stale` (seed 1586902408).

## The design

| part | design |
| --- | --- |
| Threads | The mirror, the index and the views have their own thread, and get the feeds straight from the host. The front keeps the sockets, the sessions and the gateway. Each begins a batch alone, and wakes its pool only if the batch would be long. |
| Room | A server measures how busy each thread is, and aims to keep the busiest one half busy. What is left of that half is its room. One that overruns a quarter of its steps has none. Nothing is estimated from counts. |
| One decider | A region's usual server names helpers when the whole team has no room, and lists them in its heartbeats. A new view goes to a member that is drawn by lot, with more chances for more room. |
| Arrivals | New views begin only in the time that running views leave. |
| The owner | It keeps a quarter of its time for the region's changes. An owner that is still too slow passes the region to a clearly faster follower. |

The design alone was not enough. It first ran from d5c93d7 to 09c89d0, and f65543a took it out, because it made the city with hiccups and the concert on 8 servers worse in six pairs of runs out of six.
fb82817 brought it back, and these entries record what then made it hold:

- [What one change costs](cost-of-a-change.md) an owner and a mirror was halved, and [a crowded viewer](crowded-viewers.md) became cheaper.
- [A failover](failover.md) no longer sends every helper a new snapshot, and snapshots are taken a part at a time.
- [Rushes](rushes.md) to and from the crowd had five causes of their own.
- [A full cluster](no-room.md) refuses logins.

The price is more mechanisms, where the plan was fewer: [33 loops now react to load](control-loops.md), and there were 27.

## In slowed time

These are all the runs at 0579dd5, on fresh seeds, on a virtual machine of 32 cores that ran nothing else. All were valid. Each has `--servers 24 --uneven --links 40 --serve-arg=--threads=4 --slow-time 3`, except `fleet`, which ran at full speed.
*Busiest* is the busiest thread of any server of full speed, and then of any slow one. The goals for the first row are 60% and 90%. In the runs with a star, the machine's own host kept its cores waiting for about 400 s in all, against 2 to 80 s in the others.

| run | seed | misses | busiest | also |
| --- | --- | --- | --- | --- |
| `concert --seconds 12` | 1733311648 | 0 | 55%, 71% | |
| | 1253879783\* | 0 | 49%, 68% | |
| | 415761780 | 0 | 50%, 73% | |
| `concert --seconds 22 --fan-logins-per-s 1000` | 899000147 | **153** | 47%, 68% | |
| | 3925806240\* | **1,031,388** | 48%, 69% | |
| | 3801558868 | 0 | 47%, 58% | |
| `concert --seconds 18 --faults kill-crowd` | 1276616497 | 0 | 52%, 71% | The longest pause was 2.6 s |
| | 621402252\* | 0 | 60%, 86% | 2.9 s |
| | 2263067168 | 0 | 55%, 76% | **3.9 s**, though neither kill's own trouble lasted over 2.9 s |
| `crowd-sudden` | 3798736673 | **928** | 31%, 41% | The worst was 97 ms late |
| | 800958782 | **20** | 30%, 43% | 17 ms |
| | 1983681107 | 0 | 27%, 41% | |
| `crowd-spot --seconds 10` | 2013090566 | 0 | 32%, 53% | |
| | 2670138847 | 0 | 32%, 58% | |
| | 165653758 | 0 | 32%, 58% | |
| `stampede --seconds 10` | 3570656148 | **30** | 66%, 93% | 14 ms |
| | 4178719055 | **19** | 65%, 93% | 26 ms |
| | 2569453836 | 0 | 62%, 79% | |
| `fleet --servers 6 --tls --links 40 --seconds 15` | 2856562065 | 0 | **65%** | The goal is 60% |
| | 2736238640\* | 0 | **81%** | |
| | 3677183732 | 0 | **66%** | |

The worst miss of each `crowd-sudden` and `stampede` had its viewer on a slow server (2, 5 or 11). In `crowd-sudden` it waited 150 to 180 ms for the viewer's turn. In `stampede`, that server's thread of views was stalled.

**The failed logins look like an 11 s commit, and are most likely refusals.** We ran those two seeds again with `--metrics`, both at once, so that the machine was short of cores. Both missed in the same way, by 8 to 9 s.
In the one that we read, the owner's commits took under 20 ms on average. But all 24 servers began to overrun within two seconds, even those with under 200 views, so [the cluster counted as full](no-room.md) and refused logins.
A refused fan gets in later, and the bench puts that wait down to committing. As a control, three seeds that were chosen in advance (32201 to 32203) ran alone with `--slow-time 5`, at 39fde8c. None had a miss or a refusal, and no thread was over 58% busy.
The rule behaved as designed, but it makes a short stall of every server cost the fans who are logging in several seconds.

## Patches of land against dealing by lot

A helper whose fans all stand in one patch of land sees less of the crowd, and could mirror less of it. In the view benchmark (seed 5), that took a helper from 0.47 cores to between 0.26 and 0.33, and halved its changes.

ed4032e deals views by patches of 32 m, with each patch preferring servers by weighted rendezvous hashing. d4b7016 takes that out. These are three pairs in turn, on an idle virtual machine of 32 cores:

    meridian bench concert --servers 24 --seconds 12 --uneven --links 40 --serve-arg=--threads=4 --slow-time 4 --seed SEED

| seed | misses, by patch | by lot | cores, by patch | by lot | memory in GB, by patch | by lot |
| --- | --- | --- | --- | --- | --- | --- |
| 28100 | 0 | 0 | 28.9 | 27.1 | 6.9 | 6.4 |
| 28101 | 0 | 0 | 28.1 | 36.2\* | 7.3 | 6.6 |
| 28102 | 0 | 1,182\* | 28.4 | 35.4\* | 7.3 | 6.6 |

In the runs with a star, the machine's own host kept its cores waiting for 107 and 358 s, against 2 to 10 s in the others. So only the first pair compares the two fairly, and it shows no gain from patches. **Dealing by lot stays**, since it is simpler, and is needed anyway for fans on one spot.

This tests only half of the idea. **Mirrors that hold just what a patch can see were not built**, so every helper still takes in the whole crowd. The owner encodes its changes once for all helpers, and a feed for each patch would end that. The owner is what limits the largest crowd, so that cost matters, and nobody has measured it.

## The feed tree against sending directly

`--serve-arg=--feed-fan-out=65535` makes an owner write to every mirror itself. The first command has 512 moving giants that all 256 servers see. The second has one owner with about 60 helpers.

    meridian bench giants --side 16 --scale 0.01 --servers 256 --seconds 8 --links 40 --serve-arg=--threads=4 --slow-time 4 --seed SEED
    meridian bench concert --fans 50000 --side 8 --servers 64 --seconds 6 --links 40 --serve-arg=--threads=4 --slow-time 8 --seed SEED

| run | seed | misses, with the tree | directly | cores, with the tree | directly | busiest host, with the tree | directly |
| --- | --- | --- | --- | --- | --- | --- | --- |
| giants | 28200, while the machine's host was busy | 35,349 | 6 | 79.5 | 73.1 | 27% | 32% |
| | 28201 | 0 | 0 | 73.2 | 66.7 | 26% | 29% |
| | 28202 | 0 | 0 | 73.6 | 66.9 | 26% | 29% |
| 50,000 fans | 28302 | 1.8 million | 1.9 million | 114.0 | 105.6 | 81% | 95% |

**With giants the tree loses.** It costs a tenth more CPU, and saves the busiest host only 3 points, since a giant's change is a few bytes and forwarding it costs as much as sending it.
It stays for crowds alone. There it takes a seventh off the one thread that limits the crowd, though that rests on one pair of overloaded runs. Sending small deliveries directly would likely get both gains.

## On separate machines

**Later correction:** these machines were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given here are our guesses of the time.

These had 24 servers and 24 machines of bots, all of 4 virtual cores, with TLS and a real 40 ms round trip. Packets went through tunnels that took 0.5 to 1.5 cores of each machine. [The guide](../docs/testing/several-machines.md) has the commands; the workload was `concert --real-round-trip 40 --seconds 20`.

| servers | machines | seed | `late` | `leaked` | `stale` | `refused` | sight lag at p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c9e2fa8 | first set | 3856469097 | 365 | 341 | 2,301 | 0 | 249 ms |
| | | 845599413 | 9,677 | 9,945 | 2,309 | 0 | 302 ms |
| | | 100177837 | 274 | 326 | 4,784 | 0 | 248 ms |
| the same, with a power loss on the owner; invalid | | 111565253 | 22,602 | 28,397 | 341,821 | 0 | 439 ms |
| c9e2fa8; invalid | second set | 28501 | 8,924 | 7,055 | 122,519 | 0 | 374 ms |
| 67a703c | | 28501 | 1,083 | 1,240 | 27,811 | 415 | 269 ms |

The servers used 20 to 22 cores. The two invalid runs had bots that read late. No run lost a change or gave a wrong state. **After the power loss the pause was 5.2 s**, where the goal is 3 s, and the slowest servers went on missing deadlines until 10 s after it.

The servers' metrics and the explained misses show three causes.

- **The machines differ by up to nine times.** The same feed took 5% of one server's thread of views and 45% of another's. That slowest server overran 43 to 67% of its steps in all three runs, and shed almost none of its 300 to 600 views, because a heavy feed raises a server's target.
  Since 67a703c, overrunning takes room away. On the second set of machines, the worst server then overran 25% of its steps, against 32%. That is one pair, of which one run is invalid.
- **Threads wait for a core.** In many other misses, the viewer's server had several steps in a row of 30 to 100 ms, of which it spent over half waiting to run. A server sheds views after such a burst, which is too late for it.
- **One commit took 0.9 s** in the last run, with no slow step on the owner to explain it. Its cause was not found.

The control for the first two is the same code in slowed time, on one machine with no tunnels, where most runs are clean.

## Large worlds and large crowds

All have `--links 40 --serve-arg=--threads=4`, and ran once each, before 67a703c. *Uncrowded* is the sight lag at p99.9 of the witnesses that were never crowded.

| run | slowed | seed | misses | cores for 1,000 viewers | uncrowded | busiest host |
| --- | --- | --- | --- | --- | --- | --- |
| `city --servers 16` | 2 | 28400 | 0 | 0.51 | 152 ms | 16% |
| `city --side 16 --servers 64` | 5 | 28400 | 0 | 0.68 | 151 ms | 23% |
| `concert --side 16 --servers 64` | 5 | 28400 | 316,098 | 0.98 | 328 ms | 69% |
| `city --side 32 --servers 256`; invalid | 12 | 28300 | 10.7 million | 0.81 | 2,483 ms | 33% |
| `concert --side 32 --servers 256` | 12 | 28300 | the bench failed | | | |
| `concert --fans 35000 --side 8 --servers 64` | 6 | 28402 | 0 | 1.67 | 164 ms | 72% |
| `concert --fans 50000 --side 8 --servers 64` | 8 | 28302 | 1.8 million | 1.66 | 572 ms | 81% |

- **A viewer of the city costs 1.34 times as much on 64 servers as on 16**, and the goal is 1.1. The two runs were slowed by different amounts, which may account for some of that.
- **The concert harms the larger city.** Its worst misses waited 550 to 585 ms to be committed, while the owner's host had steps of 100 to 150 ms in which it applied and published entries. The mean mirror shows that nearly all 64 servers had become helpers.
- **The largest crowd that held was 35,000 fans.** What stops 50,000 is the owner's one host thread, which commits, applies and sends on every change of the region.
- The city's 256 servers alone used 20 of the machine's 32 cores, and its bots fell behind. Both runs on 256 servers need to be repeated with time slowed further.

### The same, with time slowed further

The three runs on 16 and 64 servers were repeated at 39fde8c with `--slow-time 8 --seconds 8 --seed 32100`, at which the servers need at most 9 of the 32 cores. They ran once each, and the first shared its last minutes with two other benches.

| run | misses | cores for 1,000 viewers | uncrowded | busiest host |
| --- | --- | --- | --- | --- |
| `city --servers 16` | 0 | 0.57 | 151 ms | 18% |
| `city --side 16 --servers 64` | 0 | 0.63 | 151 ms | 23% |
| `concert --side 16 --servers 64` | 40 `stale`, by up to 22 ms | 0.76 | 152 ms | 63% |

Here the concert makes other viewers 1 ms later, and the goal is at most 10. A viewer costs 1.11 times as much on 64 servers as on 16, which is just over the goal, and the shared minutes may have flattered it.
All 40 misses began in one second, and the worst were on a server whose thread of views had a step of 130 ms. So a crowded machine explains much of the earlier failure. But an owner that is 63% busy has little slack.

### What the owner's host does

This is a profile of that thread in `concert --servers 40 --seconds 8 --links 40 --serve-arg=--threads=4 --slow-time 4` (seed 389652757, no misses), from a build with frame pointers and `perf record -g`.

| work | share |
| --- | --- |
| Applying entries, without publishing them | 27% |
| Publishing: encoding each change, and finding who needs it | 7% |
| Encoding packets for followers, mirrors and gateways | 9% |
| Encrypting and sending them | 19% |
| Receiving, of which 8 points are checking that commands are sound | 19% |

We also profiled the concert on 64 servers while other programs overloaded the machine (`--side 16 --slow-time 5`, seed 2314480847). That run took 44 s to settle after its load stopped, and up to 41% of the owner's thread went on one function.
A gateway [merges moves](overload-rules.md) that have to wait, and sends them again if no answer comes. The region looked each of them up by walking its receipt from the start, so a retry cost the square of its length, just when the region had no time. 2f21661 makes that a binary search.
We have not repeated that collapse with the fix. It made little difference when all servers were squeezed: `concert --fans 500 --side 2 --servers 4 --links 40 --seconds 50 --faults squeeze:0.125:30 --seed 31001` recovered in 7.2 s before and 6.5 s after, in one pair of runs.
Near objects paused for 27 s in both, which is far over the promised 5 s.

### One server's views

In [the view benchmark](../proof/benchmarks/README.md), one core served 3,575 fans on time and eight served 14,000 (seed 28301). That is 3.9 times, and the goal is five. Three other searches on eight cores gave 9,687 to 10,937.
A frame takes 23 µs of CPU when eight threads write them and 17 to 20 µs on one, and 2.9 ms of each step are not shared. For the same 2,469 viewers on one core (`view concert --servers 1 --one-in 10`, seeds 28200 to 28202),
b2a2ed5 took 0.73, 1.07 and 0.71 of the core, and this design 0.49, 0.58 and 0.55.

## Wrong guesses

- **That every server without room should ask for help.** Everyone recruited everyone, 12,000 views moved, and 261,000 changes were late. A server's want of room must be capped by what its views cost, since helpers can take nothing else.
- **That any move towards more room helps.** Servers without room passed 1,267 views a second among themselves, and that work kept them full. Passing on every view that had to wait was worse still, with 28,000 moves in one rush.
- **That the viewers were the owner's only trouble.** A slow owner's host was 96% busy with the region's changes alone.
- **That the helper with the least work is the one to retire.** That was the fastest one. The one with the least room goes first now.
- **That a busy server is always helped by giving work away.** When all are short of CPU, the moves only add work. A server that is starved now passes nothing on.
- **That the views' threads should have a lower priority than the host.** On separate machines that gave 338,849 misses, against 6,093 (seeds 2168204730 and 2369346714).
- **That eight machines were enough for the bots.** Their tunnels filled, and a plain ping took up to 3 s.
- **That publishing is what fills the owner's thread.** The trace names one task "applying, publishing and sending", and we planned a thread for publishing. The profile gives it 7%.
- We first compared the new design with the old one on the ordinary rows last. That should have come first.

## What to do next

1. Take the links off the owner's host thread, which limits the largest crowd. Sending, receiving and checking packets are nearly half of its work, and need none of a region's state.
2. Let a late answer count. A gateway gives up on a batch after 400 ms, sends a copy, and ignores the first answer. So a slow owner does the work twice, and the writer waits for the second.
3. Retire a helper whose feed alone takes a third of its thread. It serves few fans, and many of the misses on separate machines were on such a server.
4. Build mirrors of a patch, once the owner's thread has the time to feed them.
