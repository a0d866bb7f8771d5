# A server's packets, by kind

## The problem

On [64 separate machines](packets-on-separate-machines.md#side-16-again-after-the-redesign) a server exchanged 7,000 packets a second with its peers. Thin servers on one machine exchanged 2,000, so thin runs hid most of it.
That run's metrics had 385 entries a second for four regions, which is two for each step, and 1,270 deliveries.

No machine of ours plays that city at full speed. So the simulator plays its *skeleton*: all ships, vehicles and buildings, the avatars that change server, and a few of the rest. Links take up to 7 ms, and TCP's bare acknowledgements are counted as Linux would send them.

    cargo test -p meridian-simulator --lib stories::packets -- --include-ignored --nocapture

It found 4,200 of the 7,000. The real run had more second entries, and opened 13 views a second on a server and not 2, most of them for [needless helpers](needless-helpers.md). We have not accounted for the gap exactly. Servers now count their own packets, as `peer_packets_total`.

| sent in a second, by one of 64 servers | before | after |
| --- | --- | --- |
| deliveries | 822 | 637 |
| Raft | 430 | 294 |
| batches and answers that travelled alone | 238 | 44 |
| the mesh's receipts | 224 | 78 |
| mirrors' questions | 98 | 58 |
| heartbeats and the rest | 13 | 3 |
| bare acknowledgements between hosts | 219 | 193 |
| between fronts, with their acknowledgements | 53 | 54 |
| **in and out** | **4,206** | **2,732** |
| entries | 327 | 250 |

Nine servers went from 2,010 to 1,308, and 256 now have 3,708. "After" is from before two of the fixes under [wrong guesses](#wrong-guesses).

## The changes

Each can be switched off in e23220ce, by the name in `TRIAL_OFF`. We ran them only all together, so each one's gain is read from the rows that it touches.

| change | saves | price |
| --- | --- | --- |
| `soon`, `wait`: a batch of near writers' moves for another server rides with that server's delivery, and opens no second slot | About 190 batches, 130 of Raft's and 140 deliveries | Those moves are made 10 to 20 ms later. A writer within 70 ms has that to spare. |
| `ping`: Raft's heartbeats ride in the same way | At most 40 | A lease's renewal can take a step longer. |
| `asks`: a view whose avatar has come under 32 m asks only nearby regions to pass its [floor](ordering.md) | 40 questions, with their answers and receipts. Far more while views are being moved | A distant object that it first sees may enter a step late, in a frame of its own. |
| `stream`: ten deliveries a second ask for a receipt once in 400 ms | About 70 receipts | A link with nothing else on it is bypassed up to 400 ms later. |
| `reply`: an envelope that answers a question asks for no receipt | 37 receipts | None. Its addressee asks again. |
| `idle`: beyond 32 peers, idle ones speak once in 4 s, and idle fronts once in up to 30 s | Little here, and about 100 in a thin city | The load of an idle peer is older. A crowd's servers keep the old pace. |

## On real servers

`city --side 16 --scale 0.1 --servers 64 --seconds 8 --tls --links 40 --wobble 20`, on 32 cores, in turn, on three seeds. All were valid and clean. The host withheld CPU from the second run of 69b789c8.

| | packets a second | cores | state age at p99, p99.9 in ms |
| --- | --- | --- | --- |
| 69b789c8 | 2,054, 2,167, 1,940 | 11.9, 13.6, 11.2 | 138, 143; 166, 183; 138, 144 |
| afe4ef2d | 1,422, 1,342, 1,295 | 10.9, 10.1, 10.2 | 138, 149; 139, 152; 138, 154 |

The goal is 1,200. One run of `--side 32 --scale 0.02 --servers 256 --slow-time 2` had 1,241, where the goal is 1,800. Its partner on the older commit timed out.

## Wrong guesses

- **That any move of a service could wait.** A van that jumps to another region takes its riders' views along, and one rider was 10 ms late. A move now waits only if it ends in or just beside its region.
- **That a message could wait at any host.** One that is behind may not take its next turn for a second. Messages now wait only between servers that are on time. That did not mend [the pause](bugs/d3-overload-freezes-near-objects.md#a-slow-host-put-off-its-own-verdict) that made us look.
- **That failures set off storms.** With a kill and two servers cut off among 100 idle ones, the mean server sent at most 600 packets a second, and the busiest 1,340. That was with all the CPU that they could use.

## What still follows the cluster's size

| what | how |
| --- | --- |
| Ships' deliveries, and a teleport's questions | With the servers in sight: 46 of 64, 85 of 256, and 105 of 1,024. Each travels alone, and is acknowledged alone. They are about half of what is left. |
| Idle heartbeats | Three packets for each peer in 4 s. |
| A change of health, owner or interest | One round trip with each server. |
| Links | Two to four connections for each peer, all opened at the start. |
| Reports of what players have used | Eight servers each get one a second from every other. |
| Scans of all peers, streams and regions in each step, and a copy of all heartbeats for the front in each tick | No one of them has a tenth of an idle server's profile. |

**Not built: hubs.** One server in 16 would carry all that its group has for distant servers, once a step. On paper that takes the skeleton to about 1,500. But a hub would have 3,000 more, a ship would be a step later, and its moves would wait for two more machines' stalls.

## Why we stopped short of the goal

[The full size](full-size.md#the-packets) had 5,650 packets a second, in and out. It was compared there with the model of 64 servers, but a mirror's questions follow the servers in sight. These are estimates from its counts.

| in and out | why | what would remove it |
| --- | --- | --- |
| 1,100 | A teleport asks every server in sight to pass its floor. 185 questions each have an answer, and TCP acknowledges that. | Another way to [order versions](ordering.md), or a later first frame |
| 2,400 | About 440 deliveries of ships, with their acknowledgements and receipts | Hubs, or datagrams |
| 300 | Idle heartbeats | Older news of loads |
| 1,850 | Raft, and neighbours' deliveries and batches | Longer steps |

So the last row alone is the goal, and each of the first two needs a new design. In the second run, six machines carried over 60,000 packets a second, and four of them never queued. Stolen CPU was what filled networks. We built none of these.
