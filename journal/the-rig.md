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
The smallest run that asks it has a crowd of 5,000 in a city of full density, on 9 servers. A second, of the city alone, kills a server whose bots are all on one machine.
