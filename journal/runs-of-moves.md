# Runs of moves, and a host's long jobs

## Problem

At the full size a crowd's new owner had a host that was 85% busy, and took up to 74 ms to commit. The goal is half. An ordinary host was 26% busy.

We profiled the owner of `concert --side 6 --servers 28 --slow-time 2 --tls --wobble 20 --serve-arg=--seats=1500`, which was 57% busy with about 400,000 requests a second. It had a build with frame pointers, and `perf record -g`.

| the owner's host | share | the cause |
| --- | --- | --- |
| applying and publishing | 42% | Each move found its record a dozen times. Building its transition read a cold part of each avatar, which alone was 6%. |
| appraising and checking | 16% | Each move waited for memory twice, one move after another, to learn that it was light. |
| encoding, encrypting and sending | 20% | The tree already keeps this to eight copies of the feed, however many helpers there are. |
| all else | 22% | What any host does |

**So the helpers were not the cost**, and a thread for publishing would have taken off a fifth at most.

## The floor

On paper, a move must fetch its id's slot, its record of five cache lines, and for an avatar its gait. In bursts of 64 those took about 100 ns together in our profile. Decoding, judging and encoding it should take about 50.
So the floor is about 150 ns on the owner's thread, and somewhat less for a follower, without sockets.

## What each change gained

`meridian-benchmarks intake concert --seed 5 --helpers 24 --neighbours 20`, in ns a change. The builds ran side by side on a busy EPYC, and each cell has the runs that no other job interrupted.

| | checking | appraising | applying and publishing | a follower |
| --- | --- | --- | --- | --- |
| 76d9467f | 20; 20 | 179; 185 | 435; 437 | 270; 292 |
| A long run is read a column at a time, its records are fetched together, and each is found once | 11; 11 | 57; 58 | 275; 278 | 160; 160 |
| That again, at another time | 8; 9 | 50; 51 | 270 | 138; 154 |
| and a plain step is published without its transition; notes are fetched ahead | 8; 8 | 46; 51 | 246 | 166; 167 |

On a separate quiet machine, three times each in turn, the owner's three stages went from 574–616 ns to 336–366, and a follower from 302–319 to 210–227. **That is still over twice the floor.**

The short path only decides whether any rule but a plain move's might apply, and otherwise leaves the move to the general one. Two tests hold each short path to its long one. A region that keeps a journal takes the long one.

## On real processes

Each has `--tls --wobble 20 --serve-arg=--seats=1500`, and the crowd's owner is killed for good. Before is 76d9467f, and after is b48ad2cc.

| `concert` | the busiest host, before | after | the mean host, before | after | answers at p50 in ms, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `--side 6 --servers 28 --slow-time 2`, seed 81001 | 58%; 57% | **37%** | 21%; 22% | 19% | 47; 49 | 41 |
| `--side 10 --servers 40 --slow-time 3`, seed 81107 | 61% | **41%** | 23% | 20% | 46 | 42 |
| The same on a second machine, three times in turn | 66%; 79%; 79% | 54%; 58%; 62% | 29%; 26%; 26% | 23%; 24%; 23% | 74; 75; 60 | 142; 90; 74 |

The first two rows were clean, and their kills' troubles were 0.3 to 0.7 s before and 0.3 to 0.5 s after.
**All six runs of the last row missed deadlines, and the new code missed more in each pair.** The servers took 51 to 61 cores there, and 41 to 43 on the first machine, so we take it that the machine was full. The host withheld much CPU from the first run after. We didn't trace the difference.
**The full size was not run.** By these ratios its owner would be about 55 to 62% busy, so the goal is not shown there.

## An ordinary host

`city --side 32 --scale 0.06 --servers 256 --slow-time 4` leaves little but what follows the cluster's size, and its hosts were 10% busy. Of that, a tenth was one walk over all links in each turn, to ask whether any lagged. Another 1.3% was a walk to find those with something to send. Both are gone. We didn't run it again.
What is left is flat. The kernel has a fifth. Each heartbeat's walks over all peers take about 7% together, and none has over 1.2%.

**Packets between servers are as many as before.** Beside a crowd, 2,000 of a server's 3,000 a second are small deliveries to the crowd's helpers. Fewer would mean later ones, which [the second slot](the-second-slot.md) showed that distant players can't afford.
The gateway is about 6% of a front's time in the concert, where the kernel has half, so we left it alone.

## Long jobs

The same benchmark times them, for a region of 137,000 objects. A concert's has half as many.

| job | in one turn, before | after | how |
| --- | --- | --- | --- |
| Restoring a snapshot | 89 ms, or 416 with `--outfits 8` | 5 to 6 ms | It is decoded 8,192 records at a time. Only that region's events wait, so the host's other regions go on committing. |
| A helper's subscription | about 21 ms | 7 to 10 | It lists ids, and leaves it to the slices to tell roots from the rest. |
| Neighbours' subscriptions | 22 to 26 ms each, and up to seven together | one in a turn | The others wait in line. |
| A scan | 24 to 31 ms | one piece, not timed again | It goes through the records once, and not four times. |

**Still in one piece:** one neighbour's subscription, a scan, a collection (8 ms), the outbox in a snapshot, and a restored snapshot's parcels and journal.

## What failed

- **A tree of five, and not eight** (`--feed-fan-out 5`). In one run of the first row the busiest host was 44% and not 37%, and the mean 21% and not 19%. So it showed no gain, and the default stays.
- **Keeping a run's rows by column.** It gave the second row of the first table, but each run first had to fill 10 kB, and most of a city's batches have a few moves. They are kept by row.
- **That the takeover itself was slow.** No answer took over 220 ms in the first two rows, before or after. In the second after the kill, publishing again was 2.5% of the new owner's time, and a snapshot 12%. So we take the 74 ms for the queue of a thread with no slack.
