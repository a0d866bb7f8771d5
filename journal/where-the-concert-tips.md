# Where the concert tips

## Problem

`concert --servers 8 --tls --wobble 20` missed millions of deadlines while cores were idle, and tuning against small crowds had not moved it. So we counted and profiled the real run.
All runs here are of 6 s, on virtual machines of 32 EPYC threads that the bots shared. Each was profiled at 97 Hz.

| fans | 0e3fcdbf: misses | servers' cores | bots' | idle | the views' step, ms |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 11,670 | 17.2 | 6.7 | 7.2 | 25 to 30 |
| 16,000 | 2.5 million | 19.8 | 7.4 | 4.1 | 47 to 102 |
| 20,000 | 6.2 million | 19.2 | 8.2 | 3.5 | 108 to 179 |

Release 0.1.0 missed deadlines with 12,000 and 16,000 too.

We expected late viewers to fall off the shared path. They don't. With 13,000 fans, 2 frames in 10,000 were guests', 7 in 1,000 were of viewers new to their rows, and 3 updates in 1,000 were plain. Nobody was paced or relayed.

Two other things feed back.

- **Threads.** All servers step on one beat, and each woke up to four threads to finish in 9 ms. A full machine slows each thread, which a pool takes for more work. Up to 25 workers then waited for a core on average, and every function cost 30 to 50% more.
- **Merged beats.** A late step served all missed beats from one state of the mirror, and handed no frame over until its end. So lag grew by twice the step's length.

## Roofline

These are counts for each frame with 14,000 fans, of 188,000 frames a second. A quarter of the frames are the city's. The floor takes 0.5 ns for a vector instruction and 12 ns for a cold line.

| work | count | floor, µs | in the clean run below | on ddba26c0, once it has tipped |
| --- | --- | --- | --- | --- |
| sifting, and testing against a row | 550, 240 | 3.2 | 4.6 | 6.2 |
| refreshing and gathering cells | 290, 340 | 1.5 | 1.7 | 2.8 |
| flips and counts | 240 | 0.8 | 1.8 | 2.8 |
| ranking | 125 | 1.3 | 1.7 | 3.2 |
| choosing and composing | 72 | 2.0 | 4.3 | 7.1 |
| encoding changes and insertions | 33, 12 | 2.5 | 5.2 | 7.9 |
| selecting, joining and writing | 600 | 1.5 | 4.3 | 5.5 |
| mirroring, on all eight servers | about 17 | 1.0 | 3.5 | 3.2 |
| the rest, with what the fronts' pools do outside the kernel | | 3 | 10 | 15 |
| in all | | 17 | 37 | 54 |

With 20,000 fans even that floor is 5 cores, beside about 7 for fronts, 2 for hosts and 9 for the bots. So the goal of 12 cores needs smaller counts, and cheaper sockets too.

## Choice

- **A pool wakes threads for frames only if the step would overrun**: at four fifths of what the feeds have left, and not half.
- **Five kernels do less**, as in the next table.

| change | its own gain | how it was measured |
| --- | --- | --- |
| A debt is settled with one look at its word, and the nearest need no look at the set. | 30% of choosing | shares of two real runs' profiles, scaled by the functions that didn't change |
| A seat picks its pieces by one byte for each, where it read a word. | 25% of selecting | likewise |
| Sixteen objects are measured from one eye, where it was one object from sixteen eyes. Sight and ranks now share that code. | 10 to 30% of ranking; none that showed in sight | likewise, and the view alone |
| Tracks are in the order of their keys, and found by counting bits. That also spares a table of 4 bytes a key for each open list. | about 15% of encoding | the view alone, on a busy machine |
| A cell fills free slots in place, where it copied 1.1 kB of keys for each frame. | not measured apart | |

Together these took only 3 to 7% off a frame in `meridian-benchmarks view`.

## Result

**The concert still tips.** These are 0e3fcdbf and this choice in turn, once each, on seeds 55020 to 55022. The later build also has other work, and its memory is due to the allocator.

| fans | old: misses, cores, memory | new | cores that the host withheld |
| --- | --- | --- | --- |
| 14,000 | 4.2 million; 18.2; 6.0 GB | 3.0 million; 18.3; 3.6 GB | 1.8, 1.7 |
| 16,000 | 3.0 million; 19.5; 6.7 GB | 1.4 million; 19.8; 4.1 GB | 0 |
| 20,000 | not run | 5.3 million; 19.7; 4.4 GB | 0.1 |

All were invalid. The one clean run of 14,000 by lot, below, was on another machine, had a step for each missed beat, and has not been repeated. The pool's rule has no gain that was shown by itself.

On 0fa4d7ab, 9,000 fans with `--outfits 10` set up in 14 s, and missed 70 deadlines on 15.0 cores. In the view alone, on a busy machine, a frame of the concert took 50 µs with AVX-512, 59 with AVX2, and 97 with neither.

## Patches against lots

The real concert never had patches: its counts were those of dealing by lot. Its team has no room, and cuts that follow the room of a rush leave most views outside them.
In the view alone, patches take the encoded changes from 42 a frame to 10, and the tests from 286 to 121. So 85f52793 keeps a dense crowd in even patches, whatever its room.

Each row is one run on seed 55014, with 14,000 fans unless it says otherwise. All but the first also give missed beats [steps of their own](#a-step-for-each-missed-beat), unless they say that those are merged.

| build | misses | servers' cores | bots' | views opened a second | sight lag at p50, p99 |
| --- | --- | --- | --- | --- | --- |
| main (ddba26c0) | 315,987; invalid | 18.8 | 7.6 | 11 | 193, 360 |
| **by lot** | **0** | **14.4** | 6.7 | 11 | 102, 171 |
| with patches | 42,438 | 17.7 | 8.2 | 243 | 124, 259 |
| with patches, and threads woken as before | 0 | 15.3 | 7.3 | 97 | 101, 175 |
| with patches, and beats merged as before | 39,550; invalid | 18.3 | 8.2 | 207 | 147, 295 |
| with patches and huge pages, 17,000 fans | 203,970; invalid | 18.3 | 8.7 | 88 | 152, 320 |

**Lots won.** Views were still moving to their patches 15 s after the last login, and each move costs an export, relayed frames, a handshake and new lists. The rows with patches differ mostly by how many were moving, so they say little of the two switches.
A run of minutes might favour patches, and was not made.

## A step for each missed beat

6d887fad serves up to four missed beats back to back, each with the newest feeds. In the one pair above, sight lag fell by 23 ms at p50 and 36 at p99, with as many misses.

**It was taken out, since it costs slack.** A server whose steps take 40 ms for a while falls further behind with each, where one merged step would have served all who were due.
In seven lucks of the simulator's uneven concert, the oldest state was 293, 249, 247, 192, 184, 221 and 212 ms old, against 181, 205, 226, 192, 184, 227 and 173 with merged beats. The first broke a promise.

## What else failed

- **Parting a cell's steps by place** (f51b5841) made rows 14.5 m wide in place of 17.1, with no fewer tests, and 5% more bytes for the lists that it restarts.
- **Plain records for a crowd's nearest** halved the encodes, and took 5% off the views for 13% more bytes.
- **Fetching ahead in batches** (3bcab865), so that walks of the page tables would overlap, made encoding about a fifth dearer.
- **Picking eight pieces at a time** became a gather in the compiler's hands, and cost 70% more than before.
- With 13,000 fans, two plain runs took 17.8 and 16.5 cores. Huge pages took 15.7 with 14% more memory, and `--threads=2` took 15.6 with 13% less. All four missed deadlines.

## Left

- A pool that is late still wakes all its threads, though they only wait for cores. It should go by how long they have waited.
- The fronts' pools have the same feedback: their time in the kernel goes from 0.35 cores to 2 when the machine fills.
- A server's room swings with its overruns. In some runs that sheds 100 views a second, which costs about a core.
- The region's owner can end with half as many views again as its helpers, and is then the first to be late.
