# All of Meridian Reach, on separate machines

We have tried twice, and no run at full size was valid or kept its deadlines. [The second try](#the-second-try) is of the finished code.

## The questions that one machine can't answer

1. Does a real loss of power, which drops what wasn't synced, lose an acknowledged change? Our other tests only imitate it. Five small machines answer that, and rehearse the scripts for the next.
2. Do 256 servers hold 300,000 viewers at full speed, with a kill and a cut? One machine runs that world only [slowed 16 times](whole-world.md), which hides every cost of the network.
3. Before the second try, on 16 machines: does one overloaded server among idle helpers now keep most of its views, and how many cores does a machine need for its viewers? On one machine, a server that is short of CPU starves its helpers too.
4. Does the finished code hold that city, and the same with a concert of 20,000 whose owner is killed?

## A real loss of power

Four servers of e087c119 ran on separate machines of 4 cores, with the embedded directory on a fifth, which kept its power. A writer changed 500 objects throughout.
One server lost power, then all four, then two, and then all four again. Each loss killed the processes without closing their connections, and dropped every write that had not been synced.

Of 708,592 acknowledged changes none was lost, and no change was refused. Writes went on about 1 s after the servers were started again. That is one run, which cost 1.3 core-hours. It says nothing of a directory that loses power.

## The first try at full size

**Both runs missed deadlines, both were invalid, and in one of them two servers crashed by themselves.** No change was lost, and no witness was sent a wrong state.

It was `city --side 32 --links 40 --wobble 20` on 4f78b73b, with TLS and etcd. The bots ran beside their servers, on machines of 5 cores whose networks are good for about 30,000 packets a second.
That commit gave a busy host one slot a step. We have since removed the rule, which saved about 15% of the packets and added about 10 ms of lag.
The try cost 196 core-hours, and 78 of those went on starting the machines.

| | run a | run b |
| --- | --- | --- |
| seed, timed part | 7710831, 30 s | 7710832, 20 s |
| machines | 256, of which 33 lost over 15% of their CPU in a probe | The worst 36 were left out, and 36 others had two servers. |
| faults | a kill, a cut of 5 s, and two crashes that we hadn't planned | none |
| states that were late; enters and leaves | 1.4%; 2.8% | 0.7%; 1.5% |
| changes refused or answered late | 265,361 | 406 |
| state age at p50, p99, p99.9 | 114, 713, 4,016 ms | 115, 296, 8,717 ms |
| the worst misses | Two witnesses were stale for 30 s, and a change waited 28 s after the kill. | A witness was frozen for 15 s. |
| servers' cores | 220 | 207 |
| a server's packets with its peers, each second (the goal is 1,800) | 6,147 | 5,646 |
| views that moved though their avatars hadn't | 17,582 | 10,877 |
| machines that lost over 2%, 10% and 15% of their CPU to the host | 157, 60, 37 | 120, 32, 16 |
| packets a second on the median machine, and on the busiest | 11,300; 103,700 | 10,200; 91,400 |
| machines over 30,000 packets a second; those whose network was ever full | 16; 27 | 22; 7 |
| the worst machine's ping at p99 | 5,767 ms | 47 ms |

From outside, the median machine used 36% of its CPU and the busiest 63%, over half a minute near the end of run a.

### Where the misses were

The figures keep only the three worst misses of each second, and the witnesses' logs went with the machines. So we can't count misses by witness, and the control is by the servers' own metrics.
Run b's 66 worst misses belong to four witnesses, all on server 99. Run a's 75 belong to ten, and 66 of them pass through the machine of server 129.

| servers, by their machine | how many, in a; b | front's steps over 50 ms | deliveries over 100 ms | seconds that viewers spent without a view | views moved though their avatars hadn't |
| --- | --- | --- | --- | --- | --- |
| It lost under 2% of its CPU: **the control** | 98; 79 | 0.001%; 0% | 0.03%; 0.001% | 465; 108 | 164; 315 |
| It lost 2 to 10% | 90; 72 | 0.02%; 0.01% | 0.05%; 0.004% | 510; 141 | 1,005; 791 |
| It lost more | 52; 28 | 0.4%; 0.2% | 0.4%; 0.1% | 287; 61 | 619; 324 |
| It had two servers | 0; 52 | 0.006% | 0.004% | 89 | 1,047 |
| Apart from those: a server there shed over 100 views | 15; 25 | 0.7%; 1.2% | 3.0%; 1.0% | **12,717; 14,532** | **14,996; 7,021** |

So a machine that merely stalled made short misses. The long ones came where a server ran out of CPU and shed views, and what followed was largely our doing.

### Two servers crashed

We first read run a as one kill and one cut. But servers 94 and 198 had panicked, at 62 s and 87 s, and only their own logs said so. The bench didn't. Of the 676,526 stale states, 96,414 began after the second crash.

A cell numbers its candidates afresh once over half of them have left. A row's lists of moving objects still had the old slots. A slot that names another object is taken out of the list, so nothing wrong was sent. But a slot beyond the new end was an index out of bounds.
It needs a cell that loses hundreds of candidates while viewers stay in it, and no test had that. Such a list now starts again. `lists_outlast_the_departure_of_most_of_a_cells_candidates` failed with the same panic.

### A late front starved its own links

Server 99 had 2,380 viewers, and shared 5 cores with another server and six workers. It fell behind in the warm-up, took two helpers, and shed 1,560 views to them. Until a client has followed its view, the old front relays its frames.

A front read 128 kB from each link each time round its loop. One that is on time goes round until nothing is left. One that is late has no time between steps, so it read twice in each.
Server 99 took 10 to 20 steps a second, which allowed 3 to 5 MB a second on a link. Each helper wrote up to 12 or 15. The rest queued, and a link may queue 32 MB, which is about 10 s at that rate.

First frames and the answers to polls waited in that queue. A client is asked to move only once its new view has sent a frame, so the connections that made the front late couldn't leave it. Views were then lost, 1,645 times, and each was opened again with a large first frame.
From 390 to 1,040 of its viewers had no view for 25 s, while the helpers were under half busy. One second after the load stopped, all had one. Servers 43, 70, 203 and 213 of run a show the same signs.

A front now owes each link one read for each 2 ms that it has been away. The simulator could not have found this, since the limit was in the shell.

Late fronts that relay can be had on one machine, with `concert --side 2 --scale 0.2 --fans 2000 --servers 3 --stay --tls --wobble 20 --seconds 18 --witnesses 30 --faults squeeze:0.35:10`.
These are seeds 902 to 904, on a machine that was busy with other work. All six runs failed, by a pause of over 5 s or by misses outside the squeeze.

| | one read a round | one for each 2 ms |
| --- | --- | --- |
| near objects' longest pause | 5.8, 6.9, 7.2 s | 5.4, 3.2, 3.3 s |
| seconds that viewers spent without a view, logins included | 754, 477, 1,350 | 262, 112, 350 |
| views lost | 658, 0, 0 | 0, 0, 0 |
| recovery after the squeeze | 1.7, 1.6, 1.0 s | 1.8, 1.6, 3.1 s |

On a quiet machine, in turn, on seeds 911 to 913, near objects paused for 5.6, 3.4 and 7.1 s before (bee51bcc), and for 4.9, 3.1 and 3.3 s after (8338d3c9). One run lost 705 views before, and none lost any after.
The time without a view hardly changed there, and recovery took 1.5, 1.1 and 1.3 s before, and 1.7, 2.5 and 1.2 s after. The host withheld CPU from the third pair, and its later run had 34,950 stale states outside the squeeze. The other five had none.
No run has yet had one late front beside idle helpers, as the full size did.

### The change that waited 28 s

The bench put this down to "committing" at server 131, and we believed it at first. But none of that server's 15,672 commits in those seconds took over 250 ms. The writer's server had about 600 requests waiting throughout, and no more at the end than at the start.
The bench takes a change to reach its server half a round trip after it was due, so it books any wait in the real network to the commit.

The writers seem to have been bots on the machine of server 129, which lost 37% of its CPU. That server shed 1,330 views, and its clients followed them. Their traffic had been on loopback, and now crossed the machine's network at 75,000 packets a second.
Pings took 5.8 s at p99. The two witnesses that were stale for 30 s were watching those bots' avatars. We infer this from the rates, and have no trace of the change itself.

So **bots beside their servers turn each shedding into a full network**. That is also why machines reached 90,000 packets a second.

### Verdicts, and views that moved

No verdict of "slow" flapped. Run a had two, both for the network, and run b had none. They were of servers 129 and 203, whose machines were at 96,000 and 166,000 packets a second. Each was lifted once, after the load had ended.
Both were true. But sending the rest of the clients away filled those networks further, as it would not have with players elsewhere.

Of the views that moved though their avatars hadn't, 85% in run a and 65% in run b were counted on machines that shed. Most servers that took helpers were at one to seven times a full load, so the moves had a cause.
But they shed too much. Server 213 shed 2,762 of 3,154 views, and server 129 went from 1,600 to 273. It was the front that was full, and a view that leaves makes the front busier until its client has followed. Servers on quiet machines held up to 2,900 viewers and shed none.
[It now sheds in rounds](needless-helpers.md#what-the-full-size-showed).

### A false alarm about clocks

In run b, 255 servers warned that their clocks were 2 s ahead of most others', 4 s after they started. An idle peer speaks once in 4 s. A reading from a clock that had only just begun to run was taken for a new one at each comparison, so that clock seemed to stand still.
A reading now counts from when it came.

### The packets

| sent in a second, by the mean server | run a | run b | the busiest in b | [the model](packets-by-kind.md), for 64 servers |
| --- | --- | --- | --- | --- |
| deliveries | 962 | 940 | 2,634 | 637 |
| Raft | 310 | 296 | 487 | 294 |
| mirrors' questions | 186 | 185 | 584 | 58 |
| batches and handoffs; answers | 197; 72 | 174; 52 | 540; 478 | 44 for both |
| the mesh's receipts | 191 | 174 | 467 | 78 |
| heartbeats and the rest | 77 | 56 | | 3 |
| **all that `peer_packets_total` counts** | **1,995** | **1,877** | | 1,114 |
| what is left: bare acknowledgements, packets between fronts, and further segments of long ones | 1,079 | 946 | | 247 |
| **in and out** | **6,147** | **5,646** | | 2,732, and 3,708 for 256 |

Raft is as the model has it, and so are the entries: 265 a second, against 250. The hosts' own packets alone come to the model's whole figure for 256 servers. A third of the total is known only by subtraction.
Deliveries are half of what hosts send, and in and out they already exceed the goal. So no trimming of the rest can reach it. That needs the hubs that we haven't built, or fewer deliveries of distant ships.

### Thin servers that never recovered

Earlier, 256 servers with a hundredth of the city ran on one machine, in 140 network namespaces, and kept 27 of its 32 cores busy. After a kill and a cut they refused 627,000 changes, and the world could not be read back in 75 s.
One attempt to repeat it, on 8338d3c9, did not even start within 95 s.

We traced the start, with 256 servers on five cores and time slowed three times. After 100 s the hosts were still making handshakes, and 31,000 links had ended.
Each server began all its handshakes at once, so all advanced together, and most outlasted the 5 s that one may take. They were then begun again. Now at most 16 are under way on each lane.
A profile also had 7% of a nearly idle server in looking for room among its links, on every turn, though nobody was calling.

| `city --side 32 --scale 0.002 --servers 256 --faults kill`, on a quiet machine | 138c0030 started in | 16373baf, with both changes |
| --- | --- | --- |
| 32 cores | 14.3 s | 8.1 s |
| 22 cores | not within 55 s | 11.2 s, and the world was read back after the kill |
| 16 cores | not within 55 s | not within 55 s |

Each is one run. On 32 cores the new code was clean, paused for 330 ms after the kill, and used 21.5 cores. So **a server of 256 needs a twelfth of a core to do nearly nothing**, and with less the cluster still doesn't start.
Two thirds of that is the host's, and no other item of its profile stands out. We have not repeated the run with the cut.

### What the next try should do

1. Search the servers' logs for panics before anything else. The bench should fail a run in which a server ends without a fault, and doesn't yet.
2. Give each server a machine of its own, with 8 cores where it has over 2,000 viewers. Doubling up replaced stalls with a want of CPU. Start a seventh more machines than are needed, and drop those that fail the probe.
3. Put the bots on other machines, or have a bot's traffic follow its connection. Otherwise one server that sheds makes the run invalid.
4. Rehearse one overloaded server on a few machines first. That would have shown the starved links for a few core-hours.
5. Keep each witness's count of misses and its machine, and have the bench tell a wait in the network from a commit.

## A rehearsal on 16 machines

It cost 12 core-hours, and played `city --side 8 --links 40 --wobble 20`. [The balancer's part](needless-helpers.md#what-the-full-size-showed) has its own entry.

- Three cores were enough for 940 viewers and their bots, and four for 1,200.
- **A kill or a cut makes a run invalid by itself**, unless the failed server's bots have many workers. With one for each 750 to 1,050 avatars, a worker was behind for 1.8 s. With one for each 140, it was 0.26 s. Neither run broke a promise.
- A script's avatars can be counted by server beforehand, so the busiest servers can be given the best machines.
- A concert's fans were all dealt to its owner's machine. They are now dealt to all.
- Once, clients of one helper waited 1 to 2 s while no thread stalled and no ping was slow. They had crossed the network, and the server paced them. We suspect lost packets, and didn't count those.

## The second try

**Both runs were invalid, and the city missed more deadlines than in the first try.** No server crashed, no change was lost, no avatar lost its session, and no witness was sent a wrong state.
These are the main figures.

| | `city --side 8` | `city --side 32` | `concert --side 32` |
| --- | --- | --- | --- |
| servers; viewers | 16; 18,750 | 256; 300,000 | 256; 320,000 |
| timed part; faults | 30 s; none | 40 s; a kill, a cut | 16 s; a kill |
| valid | yes | **no** | **no** |
| late states; late enters and leaves | none | 3.4%; 6.3% | 36%; 71% |
| changes refused or answered late | none | 521,736 | 8.6 million |
| sight lag at p50, p99 | 100, 150 ms | 113 ms, 1.8 s | 190 ms, 36 s |
| servers' cores; memory | 11.4; 2.4 GB | 224; 47 GB | 338; 99 GB |
| cores for 1,000 viewers | 0.61 | 0.75 | 1.06 |
| terabytes a day to viewers | 18 | 308 | 376 |
| a server's packets a second with its peers | 2,300 | 6,043 | 13,400 |

It was 1813026d, on the fresh seed 480139833. We started 299 machines, probed each for 12 s, and gave the best 256 a server each: 4 cores up to about 1,250 viewers, 5 up to about 1,800, and 8 beyond.
It cost 285 core-hours, of which 117 went on starting and probing. Every log of the city was searched for panics. Of the concert's, most were not kept, and we rely on the bench's watch for servers that end.

| | the city | with the concert |
| --- | --- | --- |
| `late`; `leaked`; `stale` | 42,691; 44,051; 2,574,318 | 646,465; 654,666; 10,830,409 |
| witnesses that had any, of 1,024; the median of their counts | 856; 25 | 1,024; 2,886 |
| the longest pause | 26 s | 47 s |
| uncrowded witnesses' sight lag at p50, p99 | 113, 1,824 ms | 162, 3,901 ms |
| helpers named, set-up included; views moved without their avatars | 22; 19,072 | 279 or more; 50,929 |
| machines that lost over 2%, 10% and 15% of their CPU | 80, 14, 8 | 193, 25, 10 |
| packets a second on the median machine, and on the busiest | 11,500; 113,600 | 25,400; 87,300 |
| machines that were full for over 5% of the time | 9 | 145 |
| CPU from outside, on the median machine and the busiest server's | read too late | 45%; 71% |

Misses went on before, during and after the faults, so **neither run shows what a failover costs**. `city --side 8` on 16 of the same machines was valid and clean. The full city took 1.23 times its cores for each viewer, where the goal is 1.15. That compares a run with faults to one without.

### The city: two machines had 94% of the misses

Neither lost over 2% of its CPU, so stolen time was not the cause.

**Server 22 had the long ones, and 14% of all.** Its land has 3,761 avatars, over three times the median. We had given its machine nine workers, so they logged in several times as fast as elsewhere. It named four helpers within its first second.
It went on naming them, up to 14, while its front was a third busy, and kept only 720 to 950 views. So its region was treated as a crowd throughout. [The new rule](needless-helpers.md#what-the-full-size-showed) lets a rush lapse only under two and a half times the typical weight.
Its other 3,000 bots crossed the machine's network, at up to 141,000 packets a second. That network was full all the time, and also carried the owner's log and feeds. The three worst misses were of its regions, and the bench puts 9 to 21 s of each down to committing.
The server was never found slow, and we don't know why not.

**Server 128's machine had 80%.** It played 103 of the witnesses, where the mean machine has four, so the run's shares overstate what the mean viewer met. None of the three worst misses of any second came out at that server.
It had 1,340 viewers, and overran 50 to 97% of its steps in the last 15 s. It got no help, since help goes by weight. All those witnesses shared one worker, and five cores with the server. Some worker was behind for 10% of the time, and the figures don't say which.
So we can't tell that server's lateness from its bots'. We sized machines by viewers, and should have counted sets and witnesses too.

Leaving out those two, and the 15 others that were full or lost over 10%, as witness's machine and as owner, **19,932 misses remain**. We have not traced those.
Two servers were found slow and rested. One was on a machine that had passed the probe, and then lost 64% of its CPU. That alone made the run invalid.

Four servers named helpers, where 13 and 15 had before. The two that did so under load kept at least 62% and 70% of their views, so shedding in rounds seems to work.

### The concert: a team that never stopped growing

The crowd's first owner was found slow two seconds into set-up, and rested. So **the server that we killed no longer owned the crowd**, and that goal is still untried.

One decider then named 152 helpers within eight seconds, and 69 more as the fans began to move. 160 to 197 servers mirrored the crowd in the timed part, and 253 by the end. By its weight, a few dozen should do.
A team asks for more helpers while its members' room adds up to less than nothing. Here every member was also letting in its own city's players, and taking in a mirror of 70,000 objects. So we believe that each new helper added to the want. Nothing ties a team's size to its crowd's weight, and clusters of 8 to 24 servers had hidden that.

The owner's host was 85 to 99% busy from the warm-up on, and the region changed hands again and again. Its changes were answered up to 36 s late, and the backlog took 40 s to clear. The median machine's packets doubled, and the rest of the city was late too.

### What the next try should do

1. See whether bounding the team is enough. It may now have 32 helpers, or two for each typical server's worth. That was added after these runs, and only a unit test holds it, in which 255 were enlisted before. Rehearse the concert on 64 thin servers first, which would probably have shown this.
2. Let a crowd lapse whenever it is under five times the typical weight and its server has room for it.
3. Log in at the same pace on every machine, and give a machine its cores and workers by its witnesses too.
4. Use machines with cores of their own. Among 256 shared ones, a few go bad within minutes of any probe.
