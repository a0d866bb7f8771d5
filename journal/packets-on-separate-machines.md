# A quarter of the world on machines that carry few packets

## The problem

On 48 virtual machines, `city --side 16 --links 40 --wobble 20` with TLS collapsed with 75,000 viewers: 6 to 12 million missed deadlines, and answers that took 51 s. With 7,500 viewers it nearly held.
Each machine sent its packets through a tunnel of one thread, which was full at about 30,000 a second, and a viewer makes 30. The bench called every run valid. Its two tests ask only whether the workers kept up, and a worker whose packets are in a queue has little to do.

**The question that one machine can't answer:** was that only the limit on packets, or do 64 servers have trouble of their own at full speed? One machine can run that world only in slowed time, which makes its network and its disks seem many times faster than they are.

## How to tell that a network is full

| option | |
| --- | --- |
| Compare packets with a limit that the user gives | Nobody knows the limit. Below, one machine carried 64,000 a second with no queue, and another queued at 14,000. |
| TCP's own round trip, from the kernel | It includes delayed acknowledgements: idle loopback connections showed 9 to 11 ms. |
| Pings on the workers' connections to the conductor | They wait for the worker's turn, and TCP hides a loss. |
| **UDP pings from a thread of their own** | Chosen. They cost a machine 160 packets a second. |

A ping crosses two machines' queues, so half of them go to the checker's machine, which is nearly idle, and only those judge the sender. The quickest is taken from before set-up, or a network that was full throughout would seem merely long.
The limits were set before any run on separate machines, from the earlier measurements: half of the tunnel's limit gave round trips of 3 to 9 ms, and all of it 25. So a ping is queued from 15 ms.

In a rehearsal with three network namespaces, one was held to 1 Mbit/s for 6 s of 12. It was called full for 50% of the time, and the run invalid, though the workers were only 4 ms late.
The first version also called the checker's machine full, since a third of its pings went to that one. It is now judged by the best of three in a row.

The servers' traffic with each other comes from the kernel's counters for the connections accepted on their peer ports. Metrics in the servers would have been simpler, but the last release has none, and a server can't count acknowledgements.

## Where to play a bot

The plan was to play each beside the server whose land it starts on. The share of avatars that are in another region, for seed 1:

| seconds into the script | 10 | 25 | 40 | 55 | 70 |
| --- | --- | --- | --- | --- | --- |
| than the one where they began | 8% | 14% | 18% | 22% | 25% |
| **than the one where they spend most of the timed part** | 13% | 8% | 4% | 8% | 13% |

A viewer that is away costs two machines 30 packets a second each. Even 9% of two servers' viewers would be 13,000, and the busiest server has up to three times the mean. So the runs had one server a machine.

## The runs

64 machines with one server each, and one for the checker and etcd. All had TLS, 75,000 viewers and 1.6 million changes a second, **with the bots beside their servers**. The machines were virtual (AMD EPYC), and shared their hosts with others.

    scripts/cluster-bench --workers-each 4 --etcd checker HOST keys 64 256 results city --side 16 --links 40 --wobble 20 --seed 4 --seconds 30

| run | cores a machine | seed, seconds | cores of servers, bots | missed deadlines | sight lag, p99.9 | busiest machine's packets a second | machines full for over 5% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, e585bbaf | 6 | 1438300937, 30 | 60.2, 34.0 | 1.4M, and 2.0M refused | 34 s | 86,000 | 100% and 30% of the time |
| 2, 41ad43c3 | 8 | the same | 56.2, 30.5 | 1.1M, and 4,765 refused | 4.4 s | 112,000 | 63%, 17%, 7%, 7% |
| 3 | 8 | 4, 60 | 56.4, 32.4 | 818,000 | 2.9 s | 31,000 | 43%, 40%, 12% |
| 4 | 8 | 4, 30 | 54.5, 31.5 | 2,323, the worst by 88 ms | 193 ms | 25,000 | 13%, 7% |
| 5, with stolen time counted | 8 | the same | 54.1, 30.1 | 753, the worst by 158 ms | 180 ms | 25,000 | 40% |
| 6 | 8 | the same | 52.8, 29.3 | 5,829, the worst by 109 ms | 219 ms | 25,000 | 43%, 7% |
| **7** | 8 | the same | 53.6, 29.7 | **88, the worst by 20 ms** | 183 ms | 26,000 | **none** |

**Only the last was valid.** In the first two a worker also fell behind with its reading. In none was anything lost or wrong.
Runs 4 to 7 were helped in three ways: the seed was the most even of nine that were looked at, they were half the usual length, and the machines that had lost the most CPU so far were left out.
That was 5 of 69 for run 4. Runs 5 to 7 had new machines, first tried under the same load for 16 s, and left out 12 of 76, and at last 16 of 80. Runs 3 and 4 had five workers a machine. The rule for validity never changed.
Workers' clocks agreed only within 10 to 15 ms, so the smallest misses are within the error.

### Each kind of miss

- **A rush of logins (run 1).** Set-up kept 144 logins under way for each worker, which was meant for workers that share many servers. Within 2 s the servers had enlisted 49 helpers, and 1,569 views were shed before the script began.
  A shed view's bot follows it over the network, so shedding adds work for the tunnel on the very machine that is short of cores. Server 44's links timed out, and changes spent 40 s committing. Set-up is now twelve times gentler beside the servers.
  Run 2 had that, two more cores and cheaper bots, so its gain is of all three together.
- **One server with three times the mean (runs 1 and 2).** That seed puts 3,579 viewers on server 44. In run 2 it held them until they moved, and then shed 2,300, at which its machine had up to 134,000 packets a second. The worst miss spent 6.2 s between a helper and a bot on that machine.
  This is the limit of playing bots beside servers. The busiest block of four regions had 2,570 to 3,860 avatars over nine seeds, so most seeds need machines of more than 8 such cores.
- **A machine that loses half of its CPU for 6 s (run 3).** The hypervisor took 51 to 54% from server 18, which had been at a load of 35%. It went to 257%, rationed its frames, and shed 1,450 of 1,913 views in 6 s. Misses of up to 3.6 s were nearly all "waiting for the viewer's turn".
  98% of the run's `late` and `leaked` began in those 8 s. The views came back within 14 s.
- **Machines that always lack a third (run 4).** 28 misses were explained, the worst three of each second, and all are `stale`. 26 came out at servers 54 and 13, whose machines lost 29% and 38% of their CPU, where the median lost 5%.
  In each of those, a thread of that server stalled for 28 to 83 ms. One more was on a machine that lost 22%, with a write of 35 ms on the owner's disk, and one was 1 ms late. The 26 `late` and `leaked` fall in the seconds of server 54's worst stalls, but none was among the explained.
  The controls: server 0 had 2,470 viewers against server 54's 1,510, lost 2%, and is in no explained miss. And the misses end at 55 s, as server 54 sheds 490 views and its loss begins to fall from 45% to 2%.
- **The same on other machines (runs 5 and 6).** 16 of run 5's 19 explained misses went through one machine that lost 50%, and every one of run 6's through one that lost 45%. In the trial before them those two had lost 0% and 2%.
- **Short stalls (run 7).** Its only misses were 88 of `stale`, in 22 million states, at three moments. At each, the viewer's server was on a machine that was losing 35 to 50% of its CPU, and its thread of views stalled for 30 to 61 ms.
  The control: a separate process on that machine woke 18 to 32 ms late at the same time.

A machine that loses that much CPU also delays its tunnel, so its network is called full at 15,000 packets a second. That is true, and misleading. The bench now reads the stolen time, and names it in the verdict and in a miss. That came after run 4.

### What else they showed

- **A server exchanges 12,100 to 12,800 packets a second with its 63 peers, and not the 2,400 that we had believed.** The interfaces agree: the quietest machine of run 4 had 10,400 in all, and the median 15,900. A change takes 130 bytes between servers.
- The median round trip was 2 ms.
- **The answer:** with an even crowd, 64 servers carry 75,000 viewers on 54 cores and 11.6 GB, and the collapse was the network's. But they have no slack for one machine at half speed, and shed its views only after many seconds, or never.

## Next

No valid run has had a fresh seed, or a whole minute. That wants machines with cores of their own, since which ones lose CPU changes within minutes. For uneven seeds, use larger machines, or deal a crowded server's bots out to quiet ones.
Plans of faults have run only in network namespaces: a kill, a restart, a cut and its healing on six servers broke no promise.

## What the packets are

We counted what each host sent, by kind, in `city --side 16 --servers 64 --scale 0.1 --wobble 20 --slow-time 6` on four busy cores. Both runs were overloaded and invalid, so only the counts that don't depend on load can be compared.

| messages a second, from one server | before | after | |
| --- | --- | --- | --- |
| empty deliveries | 607 | 1 | [Quiet feeds are silent](routing-table.md). They had ridden with the heartbeats. |
| reports of what players have used | 54 | 8 | Eight servers add those up, where all did. At full size each of the eight gets 37,500 entries of 22 bytes a second, which we estimate at 1% of a core. |
| bundles for the tree | 1 to 4 | 0 | A delivery under 4 kB goes straight to its server. |
| Raft | 780 to 1,110 | the same | |
| other deliveries | 180 to 400 | the same | |
| batches, and their answers | 55 to 105 each | the same | |

**The floor with direct links** is about 1,300 packets sent by a server in a second, at full density on 256 servers, or 2,600 in and out before TCP's acknowledgements. That is an estimate: 400 for the feeds of eight neighbours, up to 400 for batches to them, 310 for ships, and 200 for Raft.
So 1,800 in all needs more than silence.

| not built | would save | why not |
| --- | --- | --- |
| Small messages go through one server of each group, which sends one packet to each member at each half of a step | Most of the 1,100 that aren't Raft's | That server would handle thousands, its pause would make the whole group late, and each change would take two more hops. A server's own viewers make 35,000 packets a second. |
| A service's batch for a neighbour waits for that neighbour's next delivery | Up to 400 | Those changes would be made and answered 20 ms later. |
| A feed's move is a difference from the last pose | About 6 of its 19 bytes, or 4 for each change in a city | A mirror that had any other pose would invent a state, where today it would only be old. |
| Packed answers | Under 1 byte for each change | |

### With the new heartbeats and the new write path too

Each is one valid run on 32 quiet cores, on a fresh seed, with no violation. The figures for 0.1.0 are the scoreboard's baseline, and were not run in turn with these.

| run | packets a second, 0.1.0 | now | bytes a change, 0.1.0 | now |
| --- | --- | --- | --- | --- |
| `city --servers 16 --seconds 10` | 4,855 | 2,830 | 111 | 65 |
| `city --side 16 --scale 0.1 --servers 64 --tls --links 40 --wobble 20 --seconds 10` | 5,078 | 2,022 | 196 | 114 |
| `city --side 32 --scale 0.02 --servers 256 --tls --links 40 --seconds 6 --slow-time 2` | 6,522, in real time | 1,710 | 551 | 173 |

A server of those 256 took 0.155 cores. One of 16, with as few viewers and time slowed alike, took 0.165, and exchanged 1,713 packets. So what a nearly idle server costs doesn't follow the cluster's size.
At full density that is not shown: a run on 64 servers had not finished its set-up when its time ran out.

On the 64 thin servers a host sent 770 packets a second. 263 had Raft's messages, 143 were heartbeats, 229 had only a delivery, and 48 only a batch. So 1,200 in and out needs one of the designs above.

## The fleet's cost since 0.1.0

`fleet --servers 6` had risen from 11.9 to 13.5 cores, and we suspected the lists of children in feeds. One profile of each release, of `fleet --side 2 --scale 0.6 --servers 3 --seed 5`, had 25,900 and 27,300 samples.
Of the 1,400 more, the index's kernels and groups had 520, the rest of the view 160, and feeds 160. Feeds were 2.5% of the whole, and the index and the view 30%. So the rise is spread thin, and the fleet's cost is in its frames and not in its mirrors.

## Side 16 again, after the redesign

**The question that one machine can't answer:** with half the packets and the new balancer, do 64 servers at full density hold a fresh seed at full speed? And how long do a kill, a freeze and a cut pause them there?
One machine runs that world only thinned or slowed, and a failover's pause doesn't scale with either.

**The answer is not yet.** Two runs of `city --side 16 --links 40 --wobble 20 --seconds 45`, at a13d0e16, used 64 machines of 8 cores, with etcd and TLS, and the bots beside their servers.
We didn't screen the machines, and both runs were invalid. Neither lost a change or gave a wrong answer, and neither collapsed.

| | No faults, seed 1464614668 | A kill, a freeze and a cut, seed 1464614669 |
|---|---|---|
| Machines whose network was full | 15 | 4 |
| Cores for 75,000 viewers | 57.4 | 55.1 |
| Bytes an update | 4.9 | 4.9 |
| Packets a second between a server and its peers | 6,958 | 6,752 |
| Sight lag at p50, p99 and p99.9, in ms | 112, 240, 358 | 109, 233, 410 |
| States that missed their deadline | 1.1% | 1.3% |

- **Packets** fell from about 12,200 a server. That is far more than the 2,022 of thin servers on one machine.
- **The balancer enlisted 34 helpers for 13 servers** in the calm run, and 21,000 views were shed. Of the 16 servers that shed most, 11 were on machines with full networks, whose steps began late half of the time or more. So most of it answered starved machines. Relaying then raised the busiest machine to 117,000 packets a second, which fills a network in turn.
- **The trouble after the kill, the freeze and the cut lasted 3.3, 1.6 and 5.2 s.** That counts whatever else was late meanwhile, and the run had 105,000 late states before its first fault. So these are upper bounds.
- **Deadlines were missed in the first seconds that each fault no longer excused,** 5 to 8 s after it. For the kill and the freeze we can't tell that from the machines' own trouble.
- **Repair stopped a region.** Thirty seconds after the kill, while another server was cut off, the dead one's copies were replaced. Server 63 took three copies, added three voters and gave away two regions. A change to one of its regions took 3.7 s to commit, until 2 s after the cut healed. In all, 7,976 changes went unanswered for over a second. Its disk and threads were nearly idle. [It was one stuck link](stalls-under-faults.md).
