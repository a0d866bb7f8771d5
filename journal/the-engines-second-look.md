# A second look at the engine's cost

## Problem

The views took about 10 cores in the concert, against a goal of 4.9. [Small changes](the-engines-cost.md) had given a tenth, so we looked for cuts in the counts, and aimed to halve a frame.
**We found no such cut. This entry takes 5 to 7% off a crowd's steady frame.**

## How we measured

    meridian-benchmarks view concert --servers 8 --only 0 --seconds 6 --seed 71 --wobble 20

The machine was a virtual Ice Lake at a load of 40 to 85, and one binary took from 20 to 30 µs a frame within minutes. So rivals ran at once, and changed cores every 150 ms.
A copy of the code had timers around each stage. Two copies of one binary differ by about 3% in all, and 10% in a stage. Bytes and counts are exact.

## Where a frame goes

A full row stands in about 17 by 20 m. Its cell has 32,000 candidates, of which it tests 8,500. This is one run, with most of the changes below.

| stage | count for each frame | µs |
| --- | --- | --- |
| taking in changes | 8 | 1.3 |
| aiming, sorting and swapping seats | | 1.5 |
| refreshing and gathering the cell | 515 slots | 1.5 |
| sight | 136 tests | 3.4 |
| flips, and their debts | 20 | 2.3 |
| admitting | 12 enters, 14 leaves | 1.6 |
| planning and ranking | | 1.9 |
| moving tracks on | 14 changes | 2.9 |
| listing wants, and composing | 41 | 5.9 |
| the frame's head, and its enters | | 3.3 |
| selecting and joining | 4,900 pieces, for 770 updates | 3.5 |

No stage has over a fifth. A frame touches about 500 cold lines by our count, which would be a third of its time.

## Result

Each row is one pair of runs. Short runs gain more, since they include the search for cut-offs after the logins.

| µs a frame | before | after | bytes an update, after |
| --- | --- | --- | --- |
| **concert, patch 0, seed 74, for 25 s** | 33.2 | 30.9 | 5.77 |
| **patch 5, seed 75, for 25 s** | 24.3 | 23.2 | 5.54 |
| patch 0, seed 71, for 6 s | 23.8 | 21.5 | 5.90 |
| patch 4, seed 72 | 45.7 | 41.4 | 6.01 |
| patch 2, seed 73 | 32.1 | 30.1 | 5.76 |
| patch 0, `--lanes avx2`, for 3 s | 25.0 | 23.4 | 5.85 |
| patch 2, `--lanes portable`, for 2 s | 44.4 | 40.7 | 5.61 |
| `--outfits 10 --servers 24 --only 4`, for 2 s | 104 | 94 | 6.83 |
| `city --side 4 --servers 4`, for 8 s | 10.6 | 10.2 | 4.40 |

Bytes are within 0.02 of what they were. No real server was measured for this entry.

| change | its own gain, in µs of about 30 |
| --- | --- |
| **A glance.** A distant object is tested by a dot product from the row's centre, in 30 vector operations and not 51. The old measure settles the wider band of doubt. The next columns are fetched meanwhile | 0.8. The glance alone showed none, and we didn't try the fetch alone |
| **A row finds its cut-offs together** ([the start of motion](the-start-of-motion.md)) | 0.4 in a crowd's first ten seconds |
| **Tags.** An enter's region and a leave's id are in a table of 16 bytes an object, so admission reads no entry | 0.3 |
| **A viewer is fetched again before its frame is written** | 0.25 |
| **Rough counts.** A crowded row counts its changes without reading a word, if any count between the bounds gives the same plans | 0.2 |
| **Ordinary wants go straight through the composer**, which checks a script's bounds once for 32 | 0.1, within the noise. It stays because it parts the common case from the rest |
| **A feed's objects are fetched a batch ahead** of the one that is taken in | None in this harness, which has no feeds. Not measured on real servers |

## What failed

| trial | result |
| --- | --- |
| Keeping drifts with tracks, so that an insertion reads no entry, and fetching keys and flips ahead (d4bab6de) | 30.6 µs without and with |
| A viewer keeps its cell until it is 6 m outside; 11 m | 29.0 µs, and 28.3; 28.1, with no stage clearly cheaper. Bytes fell by 0.7% and 1%. Every cell of a city would have more candidates |
| One unit of code generation for `view` and `index` | 24.9 and 24.7 |
| Fetching columns past the second cache; fetching everything into the first | 29.9, and 30.3; 30.2 |
| All viewers in one step of the tick | 20.4 and 18.6, all from sharing tracks. Its 40 rows had not yet sorted themselves by place, so this is no ceiling |

**Huge pages** took 24% off with mimalloc, and 9% with jemalloc half an hour later. For allocations of over 1 MB alone they took 3% off.

## Counted, and not built

- **Lists in the order of keys**, to outlive a change of cell. Such changes cause about 7 of a frame's 41 insertions, and about 2% of its bytes. But a viewer would have to keep its step too, which spreads every cell over all five.
- **Steps dealt by place**, with distant tracks that all steps share, so that a viewer can change step for nothing. Rows would be half as wide, which we put at 22 to 28% of a frame.
  But a shared symbol would be up to 80 ms old, and might show a state that can't be seen from the frame's place. This is the largest cut that we know of.
- **One near track for all steps**, moved on at each change. It would spare a third of the encodes, but fails for any writer that is faster than the tick.
- **Fuller rows.** Rows of under 32 fans take 6 to 10% of the time. Filling them would save about a third of that, and make steps 10% less even.
- A list's entry standing for a paid debt, and a set kept only in its row, would each save about 1%.

## Wrong guesses

- That instructions were the limit. The glance and the composer's straight path were written to save those, and at first gained nothing.
- That viewers which start their lists again double a lot's script. With half as many of those, it still had 2.2 pieces for each object, against 2.4.
