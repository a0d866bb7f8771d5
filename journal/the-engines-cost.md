# The engine's cost is spread thin

## Problem

With 20,000 fans the views took 8.1 cores on another machine, or 33 µs a frame. The goal is 4.5 cores, and the floor 3.3.
**This entry takes about a tenth off a crowd's frame, so the goal is not reached.**

These are shares of the views' and the pools' threads on an Emerald Rapids with AVX-512, in a full concert that was late, with the first seven changes below.

| | share |
| --- | --- |
| sight: measuring objects from a row's seats | 10% |
| composing a row's scripts, of which 3 for encoding insertions | 9% |
| the kernel | 9% |
| encoding changes | 6% |
| listing wants | 6% |
| taking in changes | 5% |
| selecting a seat's pieces; joining them | 4% each |
| flips; `memmove` | 3% each |
| all the rest, none of it over 2% | 41% |

## How we measured

    meridian-benchmarks view concert --servers 10 --only 3 --seconds 4 --seed 71 --wobble 20
    meridian-benchmarks view city --side 4 --servers 4 --seconds 4 --seed 71 --wobble 20

The machine has no performance counters, and its load was 50 to 140. One binary took from 16 to 23 µs a frame within minutes.
So the rivals ran at once on four cores, and changed cores every 150 ms. Two copies of one binary still differ by up to 5%. Compare only within a row. Bytes are exact.

## Result

| µs a frame | before | the first seven changes | all nine | bytes an update |
| --- | --- | --- | --- | --- |
| concert, seed 71 | 17.6 | 16.5 | 15.6 | 6.06 to 5.99 |
| seed 72 | 18.6 | 17.2 | 16.6 | 6.11 to 6.08 |
| seed 73 | 16.1 | 15.0 | 14.9 | 6.03 to 5.99 |
| seed 71, `--lanes avx2` | 22.8 | 19.6 | | the same |
| seed 71, `--lanes portable`, for 2 s | 47.5 | 48.9 | 47.1 | 5.97 to 5.95 |
| city, seed 71, twice | 6.6, 6.3 | 6.1, 6.4 | | 4.43 to 4.42 |
| city, seed 72 | 4.8 | 5.0 | 4.8 | 4.40 |

So the concert's densest patch gains 7 to 11%, and the city nothing. `--lanes` doesn't reach the join, which used AVX-512 in every row.

## Each change's gain

Most gains are below the noise of a whole run. So they are read from the samples of the functions that each change touches, in two profiles, as a share of all the old engine's. They are good to about one point.

| change | the concert, with AVX-512 |
| --- | --- |
| **A lane is a seat.** One object is measured from all of a row's seats where it lies, and one distance serves both sight and ranks. Candidates were copied out twice | 1% |
| **Flips and counts come from packed words** | under 1%. AVX-512 keeps its own comparison |
| **A distant object's insertion is encoded once for a district**, and fetched ahead | 1 to 2% |
| **Wants are listed block by block** | none that we could see |
| **Without AVX-512, pieces are joined eight at a time, straight into the frame** | not measured: this machine never takes that path |
| **A viewer keeps its cell until it is 2.1 m outside, and not 0.5 m.** One that changes cell starts all its lists again, which is about 200 kB | 0.5 to 1.2% of the bytes. Plain records cost about 3% less, which we put down to this |
| **Changes, insertions and enters are encoded with the best instructions** | 0 to 1.5% |
| **Pieces are joined by running sums** (below) | 1.5% |
| **A rota keeps its oldest turn**, and doesn't search 32 for it three times a frame | under 0.5% |

On another machine, with AVX2, the first seven took 11 to 15% off a frame and 2% off the bytes, and made the portable form 5 to 8% slower. Here that form was 3% slower in one run and 2% faster in another. It now gathers signs by a product, which gained 4% with the last two changes.

**The join.** The old one worked in bytes, and each piece's tail had to take in all earlier tails in the same byte. That took about 38 vector operations for eight pieces, and VBMI2.
The new one works in 64-bit words, and takes about 25. Pieces never overlap, so a word is the difference between two running sums. It needs only AVX-512's foundation. Calling it is still `unsafe`.
In two profiles its samples fell from 531 to 377 and 447.

## What failed

Each is a single run, against the same binary with the trial switched off.

| trial | µs a frame, without and with |
| --- | --- |
| Deal a crowded cell's viewers into the tick's steps by tiles of 16 m; of 33 m | 23.0, and 23.9; 23.3 |
| Swap seats between rows for a quarter of the gain | 20.0, and 20.8 |
| Deal keys into lots 64 at a time, and not 16 | 20.0, and 20.6 |
| Always select pieces with wide stores | 20.0, and 20.1 |
| Share the near list's insertions too (`--servers 8 --only 2`, not run at once) | 19.3, and 19.2 |

**Counted, and not built.** Expanding a squared distance into a dot product would save three of sight's ten operations for sixteen seats. Ranks can't bear the cancellation, so it would gain about 1% of a frame, for a second bound on errors.

## Wrong guesses

- We expected steps dealt by place to make rows half as wide, and to save 15%. But a row that is 8 by 12 m still tests 4,400 objects, and one of 26 by 13 m tests 8,800. And steps must be even, so the tiles left stragglers, of whom one row was 64 m wide and tested 20,000.
- We expected the near list to be most of a frame. A seat gets 180 pieces from it, and 1,100 from its two lots. But a row composes 1,300 entries for the near list, as many as for both lots.
- We expected AVX-512 to matter more. With AVX2 a frame took 17.6 µs, against 15.6.

## What is left

- Real servers spend about twice what this harness does on a frame, with the same shares, even in code that only does arithmetic. We suspect shared cores, and haven't shown it.
- In about three rows in ten, a lot's script had twice the usual pieces. We think that one viewer there had started its lists again, so that every entry had an insertion.
- Not tried: letting a list's entry stand for a paid debt, keeping a seated viewer's set and ration in its row, ordering lists by key, and touching fewer pages for a change.
- The portable form is over twice as slow, and sight is 40% of it. ARM servers would want lanes of their own.
