# A rig for machines that carry few packets

## The problem

[Both tries at the full size](full-size.md) were invalid. The machines that we can borrow carry about 25,000 packets a second, and about 75 MB each way. Bots beside their servers keep most packets off the network,
but each view that moves takes its bot's packets onto it, so any shedding, kill or crowd filled a network, at up to 141,000 a second. The tries also showed that:

- A machine with more workers logged in faster, and its server took that for a crowd.
- One machine had a tenth of the witnesses, since the most crowded avatars are all in one place.
- Machines were probed, sized and matched to servers by hand, while all were being paid for.
- The plan of faults named its victim beforehand, and by then that server no longer owned the crowd.
- The figures didn't say which worker was behind, or whether packets were lost.

## How bots reach other machines

| option | |
| --- | --- |
| Bots stay with their own machine's server, which relays | It tests no redirects, and 256 servers would all send to the crowd's owner. |
| A bot moves to the machine of its new server | No packet of a player would ever cross. But a session and a witness's log would have to move between processes in the middle of a failover, and the bench would measure that. |
| A proxy that multiplexes the bots' streams over one TCP connection for each pair of machines | It needs no root. But the server's TCP would end at the proxy, a slow bot or a dead server would have to be imitated, and one loss would hold up every bot of that pair. |
| IP packets through a TUN device, flushed every 8 ms, with 8 ms taken out of `--links` | The first plan. A packet waits from 0 to 8 ms, so taking out 8 flatters the servers by 4 ms each way, and taking out 4 gives jitter that the checker doesn't know of. |
| **The same, with a fixed delay** | Chosen. Each packet carries when it came, and the far end lets it out 16 ms after that. It is never early, and bursts keep their shape. |

Once the delay is fixed, a longer one costs nothing, up to the players' own 20 ms each way. So it is 16 ms, which halves the datagrams. It also gives TCP a real round trip, which the bots' own delay never did.

**Routing needs no rules.** A socket that is bound to the device gets its address, and the route to that address brings the answers back. The servers are not told anything.

**Services have a second tunnel**, of 2 ms. The crowd's writers have about 26 connections, which each send every 2 ms. When the crowd's owner dies they all move to another machine, which we estimate at 20,000 packets a second.

**A cut** routes the servers' port into a tunnel, which drops it. The last script needed `nft`, which few images have. A route also vanishes with its device, so nothing is left cut off.

## Where a crowd is played

Batching saves packets only between machines that have many connections in common. If all 256 machines played the fans, a helper would have three on each, and gain almost nothing. Nor can fans be played beside their helpers, which aren't known beforehand.
So they have machines of their own, and bytes decide how many: 70 kB a second for a fan, and two thirds of 75 MB, make 714 fans a machine and 31 machines for the concert.
**The same holds for the servers**, so on such machines the concert needs a team of about 30, whatever their cores.

Neighbours in a crowd go to different machines. Sorting them by place would save a few datagrams, but one machine would then do all the reconnecting when a helper dies.

## Machines that lose CPU

This was written before any run on separate machines. The verdict and the validity count every machine. Beside them, the bench names each machine that lost 20% of its CPU or more in any 2 s. That is the share from which it already named one in a miss.
It counts the misses again without those that went through such a machine in that second or the next, and says whether the other machines' bots and networks kept up. We report both.

## The question that only separate machines can answer

Namespaces share one kernel, one clock and the same cores, and `tc` only imitates a limit. So: **on the real machines, is a run valid with a crowd at the full size's bytes for each machine, while its owner is killed and another server is cut off?**
That depends on what the tunnels cost beside the machines' own, on how many bytes a machine really carries in large datagrams, and on whether the bots of a dead server reconnect without falling behind.
The smallest run that asks it has a crowd of 5,000 in a city of full density, on 8 servers, with 8 machines for the fans. A second, of the city alone on 9 servers, kills one whose bots are all on its machine.

The first concert was invalid, so the question stayed open. We asked it again with the machines that `rig size` gives since then, and with a crowd of 3,000 on 6 servers, which leaves cores for more spares.

## In namespaces

With 400 fans on four servers, the machine that played them had 21,500 packets a second in its tunnel, and 720 on its network. So a viewer 40 ms away makes about 50 packets a second, and not the 30 that we had counted on loopback.

A rehearsal with 36 servers showed that the bench's own machine had 4,600 packets a second, about half of them the workers' pulses. The full size has some 2,000 workers, which would have sent 4,000 pulses a second, each acknowledged. A large crew now sends a third as many.
We estimate 13,000 packets a second there, and haven't measured it.

## On separate machines

Two clusters cost 22 core-hours. Each run had a fresh seed, 60 s, `--tls --links 40 --wobble 20`, a kill for 15 s and a cut for 8. In none did a server crash or a session end, and nothing was lost or wrong.
Runs a and b had the first version of the planner that goes by counts, and c and d also had the short late steps. So the misses of a and c don't compare.

| | a: concert | b: city | c: concert | d: concert |
| --- | --- | --- | --- | --- |
| seed | 1281000699 | 651882948 | 2426591794 | 71550700 |
| side; fans; viewers | 4; 5,000; 9,688 | 6; none; 10,547 | 4; 3,000; 7,688 | 4; 4,800; 9,488 |
| servers, and their cores; machines for fans | 8 of 4 to 6; 8 | 9 of 4 to 6; none | 6 of 7; 6 | 6 of 7; 7 |
| **valid** | no | **yes** | **yes** | no |
| machines that lost 20% for a time, the bench's included | 8 of 17 | 4 of 10 | 5 of 13 | 5 of 14 |
| valid without them | yes | yes | yes | yes |
| misses | 5,192,416 | 30,185 | 23,621 | 122,736 |
| misses without them | 955,332 | 481 | 1,891 | 91,888 |
| each fault's own trouble, in s | 5.4; 5.4 | 0.7; 4.9 | 1.2; 1.2 | 2.6; 1.1 |
| the longest pause, which a stray miss lengthens | 5.4 | 4.9 | 4.4 | 3.8 |
| packets a second on the busiest machine, in its worst 2 s | 12,200 | 7,500 | 9,100 | 14,900 |
| the most that one machine's tunnels carried, as a mean | 56,100 | 26,500 | 51,600 | 70,600 |
| the most MB a second that a machine sent | not known | not known | 117 | 110 |
| the share of the time that the slowest worker was behind (limit 1%) | 0.4% | 0.8% | none | 0.4% |

**The answer is yes, on a few machines.** No network came near its limit on packets, and a machine sent under one packet a second again. Four sent over 100 MB in their busiest 2 s and none queued, so 75 is cautious.
A tunnel took 0.2 to 0.3 cores on a helper. In run a the crowd had left its first owner, and the kill hit the server that had it.

**At the full size it will be no, on these hosts.** Both invalid runs had one machine whose pings waited while it lost over a quarter of its CPU. One had lost nothing in the probe, and the other 2%. In a the bots as a whole were also 24 ms late.
That is 2 of 50 machines that played bots, and a third was exactly at the limit. Among 290, about ten will do the same. The rig can only say so, and give the figures without them.

### What the runs changed

- **A helper needs more cores than we gave it.** We had added one to every server's machine. In run a, one of 4 cores was 79% busy and late throughout. The emptiest servers are the ones that help, so twice the team now get 2.5 more, and the others none. A machine for fans used under one core, and has 3 where it had 4.
- **The probe lasts 20 s, and goes by its worst 2 s**, where it took the mean of 5 s. Machines lost half of their CPU for a few seconds at a time. It now wakes as often as a server does. We haven't shown that it chooses better.
- **Each server is given seats** for the fans that its network carries. By its cores alone it would take about 1,200.
- The bytes of runs a and b are wrong. They were read from whichever interface had the most packets, and two of them took turns.

### What they showed of the servers

- In c, one helper lost 30 to 45% of its CPU for 8 s, stayed in the team, and had the worst misses of all those seconds.
- In d, 70% of the misses came in one second, as a cut healed. The host of the crowd's owner spent 222 ms on one step, applying and sending entries. We suspect a snapshot for the server that had come back.

### Not known

These runs had at most 21 real machines, and 40 namespaces. [The full size](where-the-time-goes.md) came after. In b a dead server's 1,200 bots were behind for 0.8% of the time, over a kill and a cut that both happened to hit that server. The busiest server has three times as many on twice the cores, so killing that one may be too much.

## Work that grows with the land

A mirror walks over all regions several times in a step, and `confirm_around` does for each denied sight. We measured that before changing it: six servers with 300 viewers in all, on 64 regions and on 1,024.
A thread of views was 2.0% busy and then 2.6%, and a front 3.4% and then 3.9%. Each is one run on a busy machine. So at the full size those walks cost about a hundredth of a core a server, and we left them.
That a teleport waits for about 85 servers is another matter, and is still so.
