# Fewer packets from Raft: the same followers, and one entry a step

## The problem

On separate machines the cluster ran out of [packets](packets-on-separate-machines.md) before it ran out of cores, and Raft's messages were in about 60% of the envelopes between servers. There were two causes.

- Each region chose its own followers, so a server with four regions wrote to up to eight followers and answered as many leaders.
- A step has two slots. The second was meant for stragglers, but a handoff puts an `Admit` into one region's log and a `Confirm` into another's just after the first slot. With a dozen crossings a second in each region, the second was seldom empty.

Commit positions already rode on the next entry. An idle region sends only Raft's ping, and those of one owner now share one packet.

## The options

All of them are in 5d72c60b, behind `TRIAL_` variables.

| followers | |
| --- | --- |
| Spread, region by region | As before. A dead server's regions and viewers go to three or four neighbours. |
| The same two, who also take the viewers | The simplest. But each gets half of a dead server's viewers, which are most of a server's work. |
| **The same two, and standbys apart** | A view needs a mirror and no copy. So the map has a standby for each region, worked out from the plan and never stored in the ledger. |

Followers are mutual where they can be. In the fresh plans that we test, of 16 to 256 servers, every server has exactly two Raft partners.

| slots | |
| --- | --- |
| Two, for any command | As before. |
| One | A batch that misses its slot loses a whole step. |
| **One, and a second only for a request** | Small handoffs, their confirmations and chores wait for the next step's changes. The source has already answered and published the crossing, and a request that follows the record is behind it in the same entry. |

## The numbers

`city --servers 16 --tls --wobble 20 --links 120 --seconds 4 --seed 77` on 32 cores with its bots, three times each, in turn. All but the first row also have [the short form of a move](short-moves.md), which changes bytes and CPU, and hardly packets.

| design | packets a second for a server | bytes a change | cores of hosts, disks | state age at p99.9, ms | runs with misses |
| --- | --- | --- | --- | --- | --- |
| Spread, two slots (002e600a) | 6,823, 8,653, 6,799 | 116, 265, 117 | 3.05, 0.85; 3.52, 1.04; 3.32, 0.76 | 219, 366, 248 | 2, both invalid |
| The same followers, two slots | 4,705, not kept, 4,822 | 67, not kept, 70 | not kept | 219, not kept, 224 | not kept |
| The same followers, one slot | 3,883, 4,137, 3,776 | 69, 76, 65 | 2.17, 0.33; 2.41, 0.41; 2.12, 0.33 | 237, 258, 237 | 1 |

**The chosen design's own row was lost**, with parts of the second: a backtrace from another program pushed them out of the output that was kept. It should lie between the last two rows. The machine was disturbed in the second round.

`city --servers 16 --scale 0.1 --seconds 3 --seed 77`, in the same runs, all clean:

| design | packets | bytes a change | cores of hosts, disks | all threads | the disk's thread sleeps, a second | state age at p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| Spread, two slots | 4,106, 4,101, 4,282 | 150, 149, 151 | 1.16, 0.26; 1.39, 0.30; 1.34, 0.28 | 2.33, 2.70, 2.60 | 362, 364, 351 | 126 ms |
| **Chosen** | 2,565, 2,564, 2,531 | 104 | 1.16, 0.24; 1.13, 0.24; 1.15, 0.24 | 2.42, 2.40, 2.47 | 287, 277, 291 | 126 ms |

So the followers alone save about 30% of the packets, and the slots at most 20% of the rest. One slot for everything costs distant players 13 to 18 ms at p99.9, of the 30 that they have to spare. That settled it.

Failover, in 500 simulated seeds from 7200000 with `--links internet`. None broke a promise.

| design | longest pause after one machine's failure: median, p99, worst |
| --- | --- |
| Spread, two slots | 837, 2,418, 2,428 ms |
| Chosen | 843, 2,552, 2,773 ms |
| The same followers, one slot | 843, 2,552, 2,772 ms |

## The price

- A lost server's copies are rebuilt from fewer servers: two leaders and its own two followers, where it shared regions with many. The time that this takes at full size was not measured.
- A region that changes owner for the sake of load usually changes its followers too, which is up to three snapshots and not one.
- Two failed servers share regions less often, but then share many.
- In a planned restart the map puts a follower first, so the viewers go to two servers and not to four.

An older cluster's plan is changed once all its regions have their copies and all its servers run. No owner changes. The copies move as in any other plan, one voter at a time.

## Wrong guesses

- **That a lost server's regions could simply go to its followers.** Each then had two too many, and levelling moved a fifth region, to the lightest server anywhere. An orphan now goes to the lightest of its followers and its neighbours' owners.
- **That packets were what a thin city's hosts spent their time on.** 38% fewer packets saved about a tenth of their CPU. Each host still sleeps and wakes over 500 times a second, for 50 steps. That is the next thing to attack.
