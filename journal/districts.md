# Districts share predictors, and a row touches less memory

## Problem

After [neighbourhoods](neighbourhoods.md), views took 2.9 cores in `city --servers 16 --wobble 20 --tls`, and the concert's steps took half a second.
The profile of the real servers was flat. These are shares of the views' and all pools' threads, in runs that were late.

| | city | concert |
| --- | --- | --- |
| vectorised code: refreshing cells, sight, flips, ranks, selecting pieces | 12% | 18% |
| encoding changes | 12% | 9% |
| choosing and composing | 11% | 9% |
| joining pieces | 3% | 5% |
| taking in changes | 4% | 7% |

## Roofline

On this virtual EPYC, with all cores busy, the shared cache is of no use. A chase through 4 MB takes 125 ns a step, and through 64 MB 410.
A random line costs 11 to 15 ns if it is fetched ahead, and 25 to 35 in a tight loop if not. So a frame costs the lines that it touches, and a row's megabyte or two is cold at every turn.

We counted a frame's work in `meridian-benchmarks view`, after the first change below.

| for each frame | city | the concert's densest patch |
| --- | --- | --- |
| viewers in its row | 10 | 49 |
| candidates gathered, and sifted | 190, 200 | 120, 590 |
| objects tested against the row | 67 | 210 |
| entries composed, and insertions among them | 31, 2 | 55, 12 |
| changes encoded | 9 | 13 |
| pieces scanned | 730 | 6,000 |
| updates | 230 | 920 |
| enters and leaves | 3 | 32 |

That is about 250 lines in the city and 700 in the concert, or 4 and 10 µs, and about as much again in instructions. The earlier floor of 2 and 6 µs supposed a warm cache.
Three in ten of the city's rows are riders, nearly all alone, since they have a shorter tick.

## Choice

- **Tracks go by key, and belong to a district**: four by four cells with one turn. The first row to need a list moves all its tracks on in one pass, and reads only the objects that have changed.
- **A row is the job.** Rows only read the symbols, and any of them can begin a track. So a neighbourhood needs no limit, and its rows can be compact.
- **A cell keeps no columns.** A thread gathers them from a table of 16 bytes an object. Cells find changes in a table of 2 bytes an object, and a child that is carried costs them nothing.
- **A party's words are packed**, and the look sets aside the few candidates that can be among the nearest.
- **Pieces are joined eight at a time** where the processor has VBMI2. The call needs `unsafe`.

Lateness made frames dearer in five ways, which are gone.

| | now |
| --- | --- |
| One guest's frame had every change encoded as a shared record for 10 s. | A table is kept only while it is wanted more than it changes. |
| When an overload ended, four fifths of each viewer's lots were overdue at once. | They wait for the hand, for up to 2 s. |
| A walker whose moves had been merged counted as riding, and lost its lists. | Its stride is also measured against the time. |
| An overloaded row counted every debt. | It does so only if that could change a plan. |
| A new viewer had 9,000 objects put in its near list, two ticks before it counted as crowded. | It gets plain records until then. |

## Result

**Views cost about a tenth less in the city, and the concert still fails.** These are d6da7c3e and 69f31006 in turn, on seeds 881701 to 881703 and 32 cores that the bots shared.
The later commit also has other work on fronts and hosts, so only the views' row is due to this entry.

    meridian bench city --servers 16 --wobble 20 --tls --seconds 8

| | before | after |
| --- | --- | --- |
| cores in views, without pools, to within 0.1 | 3.5, 3.0, 2.7 | 2.9, 2.7, 2.6 |
| cores in all | 14.0, 11.2, 10.2 | 10.7, 10.1, 9.9 |
| memory, MB | 3,139, 2,927, 2,874 | 2,906, 2,840, 2,860 |
| violations | 5,355 and invalid, 0, 0 | 0, 0, 0 |
| sight lag at p99.9, ms | 221, 147, 153 | 146, 146, 147 |
| the longest sight lag, ms | 464, 160, 180 | **249, 241, 233**, not traced |
| seconds that the CPUs waited for the host's | 67, 4, 0 | 13, 0, 1 |

Two runs of `concert --servers 8` with the same flags had 6.6 and 7.3 million violations, on 19.2 and 19.3 cores and in 7.2 and 6.9 GB. Both were invalid, and the bots took 9 cores more.
The worst steps took 250 to 390 ms, yet the views' threads were 40% busy and the fronts' 54%. Those add up to nearly one, so a late server's views and front may be taking turns. We didn't trace that.

In `meridian-benchmarks view`, with the old engine and the new sharing one busy core, once each:

| µs | before | after |
| --- | --- | --- |
| a frame of `city --side 4 --servers 4`, with the two changes that were later taken out | 12.2 | 10.2 |
| a frame of `concert --servers 10 --only 3`, likewise | 50.8 | 42.8 |
| a frame of `crowd-spot --servers 1 --viewers 1200` | 47.8 | 44.1 |
| the first frame of a view that has moved, in that concert | 3,950 | 3,170 |

In the concert, swapping seats between rows costs 1 µs a frame more than it did, on top of that.

## Each change's gain

These are single profiles of the concert's densest patch, on a machine at a load of 50 to 100, scaled by the functions that didn't change. Trust only the larger ratios.

| part of a frame | µs before | after | by |
| --- | --- | --- | --- |
| encoding changes | 8.6 | 3.2 | tracks by district, and larger neighbourhoods |
| choosing and composing | 10.6 | 6.5 | the same, and fetching ahead |
| ranking the nearest | 2.9 | 1.8 | setting them aside in the look |
| joining | 3.2 | 2.6 | VBMI2; in the city 1.0 and 0.6 |
| sight and flips | 7.0 | 7.0 | packing saves only memory |
| refreshing and gathering | 1.8 | 1.6 | gathering |

## What failed

- **Giving a district's cells the same step** (2760f701) made steps less even. Four of the simulator's stories of crowds and overload then failed, so it was taken out. The counts above were made with it.
- **Keys in a row for nearby objects of like size** (9a5907be) showed no gain in the harness. Keys are handles too, so a gap in a run would have told roughly where a hidden object is, and how large.
- **Cells of 131 m** took a tenth off the city's frames, and added an eighth to the concert's.

## Wrong guesses

- We expected compact rows to test a third as many objects. Most tests are of small things among the viewers, and five turns in a tick leave a row 16 m wide at best.
- We expected gathered columns to stay in the cache from one cell to the next. They don't, so in the city gathering costs what keeping them did.
- `perf` at 3 kHz adds a tenth or more in a virtual machine. We first took part of that for a gain from huge pages. They give 10 to 20%.

## Not done

- A step hands its frames to the front only once it has written them all.
- Waits for memory hardly overlap with arithmetic. An enter or a leave costs 300 ns, in bursts of fetches.
- A viewer that misses its turn is still a guest in the next step, which costs a crowd's viewer as much as twenty frames.
- Logins in one step and cell share no enters.
