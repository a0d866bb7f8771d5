# Fewer instructions in a frame

## Problem

The views took 11.3 cores in the concert, against a goal of 4.9. [Two earlier looks](the-engines-second-look.md) found no large cut, and the harness seemed to cost half of what real servers do.
**This entry takes about 7% off a crowd's frame and a city's with AVX2, half of that with AVX-512, and a fifth off a dressed crowd's. We found no large cut either.** Every frame is byte for byte what it was.

## How we measured

The machine was a virtual Ice Lake at a load of 30 to 60, where one binary took from 19 to 52 µs a frame within minutes.
So we recorded what one server of `meridian-benchmarks view ... --wobble 20` is told, linked the old engine and the new into one program with jemalloc, and had them take each step in turn.
The ratio of their times repeats only within 3 or 4%, so the smaller gains below are weak evidence. Hashes of all frames were equal. Instructions were counted with callgrind, which runs only the AVX2 form.

## The harness and the real servers

They do about the same work. We counted it in both, for each full row. The real servers were slowed ten times, and were late.

| | harness, two patches | real, two servers |
| --- | --- | --- |
| candidates | 23,000; 26,000 | 24,000; 33,000 |
| tested from every seat | 7,700; 7,700 | 8,500; 9,000 |
| wants of the near list | 1,150; 1,260 | 1,210; 1,310 |

The rest of the gap is the machine. When all its cores are busy, the harness takes the real servers' 45 to 52 µs, with the same shares. There was nothing to gain here.

A city's frame took 49,000 instructions: 600 for each change that it encodes, 170 for each want that it composes, 137 for each that it lists, and 770 to learn that its viewer is not crowded.

## Result

| time of a frame, new over old | AVX-512 | AVX2 |
| --- | --- | --- |
| `concert --servers 8`, two patches | 0.97 | 0.89, 0.93, 0.95 |
| `city --servers 16`, one server | 0.95 | 0.92, 0.93 |
| `concert --outfits 10 --servers 24`, one patch, still with the short cut of 874d57e9 | 0.81 | |
| `crowd-spot --fans 1000`, likewise | 0.90 | |
| `crowd-still --servers 8`, one patch, likewise | 0.95 | |

On an EPYC without AVX-512, 87df7cd5 and afcbd4a4 took turns. Each run had 20 copies of the harness at once, with `--seed 91`. The host had slow spells, one for each commit, so only the concert's gain is clear, and that barely.

| | before | after |
| --- | --- | --- |
| all eight patches of the concert, in cores | 4.53, 4.48, 5.93 | 5.56, 4.18, 4.31 |
| the same, in µs a frame | 16.5, 16.3, 21.6 | 19.9, 15.2, 15.6 |
| eight servers of the city, in µs a frame | 10.6, 7.8, 13.4 | 11.9, 8.9, 10.4 |
| three dressed patches, in µs a frame | 39, 45, 63 | 56, 33, 35 |

So on that machine the engine alone is within the goal of 4.9 cores, at 5.85 bytes an update. Real servers also have feeds to take in and frames to hand over, and mirrors of 90,000 objects where the harness has 50,000.
There, sight takes 15% of the engine, joining 14%, tracks 12%, and listing and composing wants 11%.

Each change's own gain is from one profile that has both engines. It is in µs, of 27 to 31 in the concert and of 12 in the city.

| change | concert | city |
| --- | --- | --- |
| **An ordinary want is composed in a loop of its own**, with insertions and all else out of line | 0.35 | 0.25 |
| **Wants are listed by bits**, with one form of the loop for each rule | 0.1 | 0.2 |
| **Without AVX-512, a seat's pieces are picked and joined in one pass** | 0 to 4%, with AVX2 | none |
| **A tag has its object's part of the digest**, so a leave reads no entry, and no parent | about 10% with outfits | none |
| **The parents of a row's enters are found in one pass**, parents are fetched ahead, and an object that comes back unchanged has only its own entry read | 5% with outfits | none |
| A running total says that a viewer is not crowded; a row's short lists are on the stack; a row swaps its words with the look's; fewer seats are sorted for a swap | within the noise | 2% together |

## What failed

| trial | result |
| --- | --- |
| The one-pass join for AVX-512 too, which would have removed an `unsafe` | 2 to 5% dearer. It takes 14 instructions a piece, and the wide one about 7 |
| Spreading a frame's fetches over its join, in place of bursts | 2 to 3% dearer |
| A short cut that encodes the commonest change's four fields in one register of AVX2 (874d57e9) | 0.5 µs in the city, and up to 0.3 in the concert, whose loop then waits for memory. It was a second copy of the rules, so it went |
| The same as plain arrays, for the compiler to vectorise | It did half, and took 400 instructions. Tracks cost 8% more than before |
| Gathering a cell's columns with no fetching ahead | Half the instructions, and 15 to 28% more time |
| Seats in the order that AVX2 packs them, one instruction less in the join, and admissions fetched three viewers ahead (ecf8374b) | 0.88 to 0.94 of the old engine, against 0.89 to 0.95 |
| Huge pages, once more | 12 to 18% in the harness, and none for large allocations alone. They stay off [for their stalls](the-concert-at-the-edge.md#huge-pages-again) |

**Narrower rows are worth less than we thought.** We had put them at 22 to 28%. These are ceilings: single runs of one patch, 6 to 10 s after its logins, with no viewer ever changing its step.

| the crowd's viewers have their turns | gain |
| --- | --- |
| in five steps, dealt into strips of land | 7% |
| in three steps | 3% |
| in two | 9% |
| in one | 14% |

Strips would soon mix, and a change of step costs a viewer about 100 kB. Fewer steps would make frames wait. Neither was built.

## Wrong guesses

- That memory was the limit, and then that instructions were. Both are. With a neighbour on the core's other thread, a wait costs little and each instruction costs more.
- That the engine could shrink [a still crowd's leap](the-start-of-motion.md) much further. Its two worst ticks take 2 to 3 times the usual CPU, but 5 to 7 times the bytes, which the promise demands.
