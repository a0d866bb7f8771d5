# What a crowded viewer costs

## Problem

A fan at the concert sees about 13,000 objects. Moving such a view to another server took 4 to 6 ms, and half of that fell on front threads, which are serial.
A login's first frames took 1.2 ms, and every later frame about 25 µs. We set out to halve all three. **Only the move was halved.**

## How it was measured

    meridian-benchmarks view concert --servers 1 --viewers 600 --seconds 2 --moves-per-s 300 --seed N
    meridian-benchmarks view concert --servers 1 --viewers 600 --seconds 2 --moves-per-s 300 --empty-handed --seed N
    meridian-benchmarks view concert --servers 1 --viewers 1200 --seconds 3 --seed N

The machine was a virtual one of 32 cores, at a load of 50 to 150, and one build's times differed by half from run to run. So the two builds ran at once on the same core, by CPU time, with seeds 1 to 4.
That makes their ratio steady, but it also halves the cache that each one has.

## A move

| µs of CPU | before | after |
| --- | --- | --- |
| the old view exports the set | 1,070 | 780 |
| one hop, on its two fronts together | 1,690 | 85 |
| the new view's first frames | 1,200 | 1,280 |
| in all, with one hop | 3,980 | 2,170 |
| in all, with two hops, when the session is on a third server | 5,670 | 2,250 |
| kilobytes in a hop | 310 | 230 |

With a core to itself, the new build took 640 µs to export and 970 for the first frames, against 1,230 and 1,380. The table leaves out the sockets, and the session's reading of the first frames.

- **A held set is a packed table**, with each column as wide as its largest number. A front copies its bytes, and checks only its length and the order of its ids. The new view reads rows in place.
  We chose fixed widths over varints so that a row can be read by its position, and nothing has to be unpacked.
- **A session keeps its first 32 relayed frames unread.** It needs its copy of the set only if the view's server dies, and a client usually follows its view within a second or two.
- **A relayed frame is copied once** on its way into a packet, and a long one is not copied out again. Copying was the fronts' largest cost in a profile of logins. The benchmark doesn't show this.
- A radix sort orders both a held set and a login's enters. The enters are now nearest first to within 3 mm in 100 m.

A login's first frames went from 1,180 µs to 1,090. They read two cache lines of each object and its data, and write 700 kB, and they mostly wait for that memory.

## A steady frame

| µs a frame | before | after |
| --- | --- | --- |
| `concert`, 1,200 fans | 26.0 | 22.4 |
| `concert`, 2,000 fans | 23.0 | 18.9 |
| `concert`, 12,000 fans on 4 threads, two runs each on cores of their own | 19.3; 23.3 | 13.9; 14.1 |
| `stampede`, 1,200 fans | 29.6 | 25.8 |
| `crowd-spot`, 1,200 fans | 13.7 | 13.4 |
| `city --only 3` | 4.06 | 3.95 |

The cost is spread thinly. A fan's cell has about 35,000 candidates, of which its party leaves 10,000 to test. The tests take about a quarter of a frame, and copying updates, listing them, sifting parties and refreshing cells each take a sixth or so.

| change | its gain at 1,200 fans |
| --- | --- |
| A crowded cell's viewers share as few steps as evenness allows, where they went in batches of 128. So the cell is refreshed less often, and its parties are smaller | 6% |
| A long mask is listed through a queue, with no loop over each word's bits. That made `city` 4% dearer, so short masks keep the loop | 5% |
| The records of a frame's updates are fetched before they are copied | 3% |
| One choice of lots serves many eyes, and two masks are spread in one pass | not measured apart |
| Threads read a cell without writing to a lock. One that finds a cell being refreshed refreshes another. Long masks are fetched during the tests | none on one thread |

Planning parties now works on a compact list, and not on the viewers themselves. The serial part of a step went from about 0.95 ms to 0.75 for 2,400 frames.

## Wrong guesses

- We expected comparing and spreading masks to be half of a frame. They were about a seventh.
- Lots that are runs of 16 or 64 keys, so that a frame's records lie together, changed nothing at the concert. Nor did unrolling the loop that copies records.
- Parties of 6 eyes, in place of 12, test a third fewer candidates and spend all of that on sifting. Cells of 131 m cost 8% more.
- We kept each object's place and sight in a table of their own, so that a refresh would read half as much. The benchmark showed no clear gain, and `city` was 4% dearer.
- We wrote a login's enters in the order of their objects in memory, and sorted the bytes afterwards. That was 10% slower. Huge pages gained nothing there either.

## What is left

In a profile of 24 real servers, refreshing cells is still the largest part of a frame, at about a fifth. A helper whose fans are drawn by lot refreshes every cell of the crowd, however few of its fans stand there.
A helper whose fans stand together takes 17 µs a frame (`--servers 16 --only 6`, with 1,500 fans), against 19 to 22. That gain needs only that fans be dealt out by cell, and no change to the feeds.

A prototype once reached 10 µs by taking enters and leaves straight from lists of objects near the edge of sight. That would replace the tests and the parties, and was not built.
