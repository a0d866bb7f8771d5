# Cheaper fronts and bots

## Problem

In `concert --servers 8 --tls --wobble 20` the fronts took 8.1 cores and the bots 8.4, of the 30 that [the whole run wanted](the-concert-at-the-edge.md).

## The kernel's part

The concert has 24,688 viewers, so its 247,000 sends a second are ten for each, and none is spare. For each viewer and tick, each end makes one `send`, one `recv` that finds data, and has one event.

A C program did only that, with no TLS: 4,000 connections, with 5 kB one way and 70 bytes the other, at phases drawn by lot. On four cores of a busy Ice Lake, two variants ran side by side, twice.

| | server, µs a tick | client | segments that each sends |
| --- | --- | --- | --- |
| BBR, the machine's default | 15.5; 15.2 | 14.3; 14.9 | 1.6 to 1.7 |
| Reno | 15.1; 14.0 | 14.3; 14.5 | 1.6 |

That is 3.7 cores at each end, which is nearly all that the fronts and the bots spend in the kernel. Bare acknowledgements are 15% of it, and epoll about 10%. The rest is mostly waiting for each socket's memory.
An end acknowledges alone when its own next message is over 40 ms away, which is 6 times in 10. No option lengthens that wait: the kernel bounds it by the round trip. `SO_RESERVE_MEM` was refused on this machine.

## Records in place, again

We [had left records to rustls](the-fronts-cpu.md#choice), for 4% of the city's CPU. In the concert its layers, their copies and their waits for boxed keys were about a tenth of a front, and of a bot.
In 119a7ebb rustls again hands over the keys, by its interface for kernels, and ring seals and opens each record in the thread's buffer. A frame is copied once on its way to the kernel, and not three times. A socket's keys lie inside it, and only the one that is needed is fetched ahead.
**It was removed again** (e3625602), for the reason that it was before: it is 300 lines of protocol that we would have to keep secure.

It is the code of f43861c4, with three changes. A key is replaced at the limit that rustls gives for its suite. More than 32 records in a row that bring no data end the connection. And a sealed record must show the kind of data.
The tests hold both ends to rustls's own records, with every suite.

We didn't try aws-lc's AVX-512 code. The cipher is 4% of a front, and the EPYC of these runs has no AVX-512.

## Witnesses decode after the run

200 witnesses took a tenth of the bots' CPU, to decode their frames and write them as text. Now a witness skims its frames as any bot does, and appends them to a file with the times at which it read them.
Afterwards a player's `Set` decodes each one into the same history. It is also renumbered wherever the bot was, and must list the same set, which nothing checked in a run before.
A frame that only a `Set` refuses no longer ends the session during the run. The history has it as `malformed` all the same.

## Those two together

`concert --servers 8 --tls --wobble 20 --seconds 20`, on 32 threads of an EPYC, in turn. The host kept the machine waiting in the first two pairs, so only the last says much.

| seed | | core-seconds withheld | misses | servers' cores | bots' | millions of updates a second |
| --- | --- | --- | --- | --- | --- | --- |
| 6900 | 27aba636 | 429 | 10.3 million; invalid | 13.4 | 6.6 | 65 |
| | aa90df07 | 349 | 12.0 million; invalid | 15.8 | 6.9 | 118 |
| 6901 | 27aba636 | 107 | 7.4 million | 17.2 | 8.3 | 157 |
| | aa90df07 | 68 | 638,000 | 18.0 | 7.9 | 183 |
| 6902 | 27aba636 | 22 | 924,000 | 17.9 | 8.9 | 182 |
| | aa90df07 | 9 | 195,000 | 18.3 | 7.9 | 186 |

**Each front's thread was 85 to 93% busy in the last pair, both times, while six cores were idle.**

## A front with no slack

A pool shared a batch only if that batch alone would take 9 ms, or a whole step when cores are scarce. A front has no such batch: it reads 600 sockets, and then sends frames in lots of 48. So its one thread filled up, frames queued behind it, and the views waited for it.

Now a front that worked for over 60% of its last step gets one more thread for any batch of over 1.5 ms, if half a core is spare. That holds its thread near the threshold.

These ran in turn on the same EPYC, for 15 s each, with 9597cfc2. That still has our own records, and a switch for the threshold. The host withheld 5 core-seconds from the second and third runs, and under 2 from the others.

| seed | threshold | misses | sight lag at p99, ms | the fronts' threads | servers' cores |
| --- | --- | --- | --- | --- | --- |
| 6910 | none | 6,909 | 218 | 75 to 94% busy | 18.0 |
| | 70% | 2,334 | 214 | 64 to 73% | 18.3 |
| 6911 | none | 98,227 | 266 | 81 to 94% | 18.7 |
| | 70% | 23 | 168 | 67 to 75% | 17.2 |
| 6912 | none | 5 | 199 | 71 to 94% | 17.1 |
| | 50% | **0** | 164 | 60 to 68% | 16.6 |
| 6913 | none | 4,524 | 215 | 69 to 97% | 18.1 |
| | 70% | **0** | 167 | 65 to 75% | 17.1 |

We had expected to pay in cores. Three pairs took fewer, we think because late viewers cost more. 60% lies between the two that were tried.

## Our own records, against rustls's

Both share short batches. They ran in turn on an EPYC whose host withheld nothing, for 15 s each, under a profiler. 400f5d18 has our records. Its rival is e3625602, with one copy of each frame less, as it has now.

| seed | misses: ours, rustls's | servers' cores | bots' cores | bots outside the kernel |
| --- | --- | --- | --- | --- |
| 6920 | 49,505; 268,111 | 18.2; 18.6 | 8.1; 8.5 | 2.8; 3.6 |
| 6921 | **0**; 220,036 | 17.5; 18.4 | 7.4; 8.4 | 2.7; 3.5 |
| 6922 | 89,497; 131,134 | 18.6; 18.5 | 7.9; 8.4 | 2.8; 3.5 |
| 6923 | 1,421; 288,959 | 17.5; 18.6 | 7.5; 8.5 | 2.6; 3.6 |

So rustls's records cost the run 0.5 to 2.1 cores, of which the bots' own code has 0.8. The concert stands so near its edge that this decides most of its misses.

The rows also tried two things for the copy of a frame, at both ends of a pair. Rows two and four fetch up to 16 kB of it ahead, and not 2. Rows three and four keep the C library from using `rep movsb`. The fronts' copies took 0.22 to 0.23 cores with our records
and 0.26 to 0.30 with rustls's, so neither was kept.

## Not timed alone

Each of these had under 2% of a profile: fetching a socket's head before its event, and the ends of a skimmer's lists; masking a move on the stack; keeping the room for a step's messages; and the copy less.
The witnesses' tape wasn't timed alone either. Its figure is the share that their decoding had.

## Wrong guesses

- **That the concert missed for want of cores.** It first wanted a second thread for each front.
- **That one copy took 12% of a front on the EPYC.** One report said so, and eight counts of the samples gave 4 to 5%.

## Left

The goal was 5.8 cores for the fronts. Their own threads take 5.4 to 5.6, and their pools about 2 more, so **it is missed**. The kernel has about 4.5 of those. Outside it, no function has over 5% of a front: the rest is waits for a session, a track or a socket, each of which is visited three or four times a tick.
The bots take 8.4, against a goal of 7. They don't prepare their moves before the run: the schedule is about 2% of them, and the encoding belongs to the real client's session.
