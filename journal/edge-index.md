# The edge index: large cells, and parties within them

Parties and the size of cells have since changed: see [neighbourhoods](neighbourhoods.md).

## Problem

Every viewer needs its exact set ten times a second, among objects from 1 mm to 500 m. Seo and
Zimmermann's edge index gives a cell's candidates cheaply, but only in 2D, for objects of similar
size, and inexactly. Exactness, height, giants and crowds were ours to add.

## Options

The first version (17a54f4) was the plain design. Objects are registered on the edges along their
padded bounding square. A cell with viewers keeps a list of candidates in SIMD columns, and a viewer
is a bit mask over that list. It tested every candidate for every viewer.

We then followed the profile. Milliseconds a tick, single runs:

| version | `city` | `storm` | `border` | `concert` |
| --- | --- | --- | --- | --- |
| plain loops left to the compiler (17a54f4) | 64 | 15.8 | 20.9 | 368 |
| explicit SIMD, parties, and each cell prepared just before use (0806c23) | 47 | 13.0 | 15.0 | 122 |
| prefetching, and the servers' allocator (018bdd0) | 27 | 8.1 | 10.0 | 93 |

A *party* is a dozen or more viewers that stand close together. They sift their cell's list once
against the box around them, and each tests only the objects whose boundary passes through the box.
A rival in our own benchmark did this first, and was ahead in crowds because of it.

Then we turned one knob at a time. Median of three seeds, and in brackets megabytes:

| setting | `MERIDIAN_TRIAL` | `city` | `storm` | `concert` |
| --- | --- | --- | --- | --- |
| **65 m cells, 1.6 m of padding, parties, AVX-512** | | 35 (113) | 8.8 (26) | 97 (228) |
| 33 m cells | `cell=32000` | 54 (235) | 15.4 (54) | 96 (241) |
| 131 m cells | `cell=130000` | 25 (85) | 7.0 (20) | 115 (413) |
| no padding | `padding=0` | 31 (111) | 9.1 (26) | 101 (224) |
| 8 m of padding | `padding=8000` | 29 (121) | 8.4 (28) | 110 (249) |
| no parties | `party=1000000` | 31 (112) | 9.1 (26) | 155 (213) |
| a loop in place of the `pdep` instruction | `pdep=0` | 48 (113) | 13.3 (26) | 171 (228) |
| AVX2 | `lanes=8` | 35 (113) | 9.3 (26) | 104 (228) |

    MERIDIAN_TRIAL=cell=32000 meridian-benchmarks index city --only edge --ticks 20 --seed 11

The switches are in commit 4a55a85, and the next removes them. All runs were on one thread of a
32-core Xeon virtual machine, at a load of 45 to 170. Times are the thread's CPU time, and still
differ by a fifth from seed to seed, so differences smaller than that mean nothing.

Whole view servers, with their frames, did not share the index's liking for 131 m cells. They took
0.22 cores against 0.19 on a quarter of `city`, and 0.66 against 0.59 on one server of `concert`
(`meridian-benchmarks view`, medians of three). Writing a frame walks the viewer's mask several
more times, and a larger cell has a longer mask.

**Levels** register a boundary over eight cells wide in a coarser grid, so no object has more than
32 entries. On `churn --side 32 --scale 0.02` a tick took 12.3 ms with them and 13.3 ms without
(`span=60000`). Levels from two cells up (`span=2`) made plain `churn` slower, 12.3 ms against 9.7.

## Choice

- A cell is about as wide as the distance from which a metre is seen, so it follows the threshold.
- Parties stay, for crowds. They follow the viewers in 3D, so a tower or one spot needs no special
  case. `pdep` puts a party's answers back into the cell's mask, and earns the crate's one `unsafe`.
- Levels and a little padding stay, though neither showed a gain. They bound the worst cases: a
  giant on a huge land, and an object that trembles on an edge.
- Floating point filters, and the exact rule decides whatever is within two parts in a million.

This is two to ten times as fast as a tuned point grid that keeps sets. It is no faster than one
that keeps none, and answers less: see [the benchmarks](past-runs.md#the-index).

## Wrong guesses

- We trusted the compiler to vectorise loops over sixteen floats. It loaded many lanes one at a time
  and shuffled them together.
- We expected the distance tests to be the cost. After the second version they were about a sixth
  of `city`. The largest items were waits for memory: a viewer's old mask, and a cell's columns.
- We expected parties to help the city too. They only break even there.
- We expected the edges to be the hot path. They are read only when a viewer enters a cell that
  nobody has stood in lately, which is rare in a busy world. What they mostly buy is that an empty
  cell costs nothing, and that a step or a teleport into one reads only what can be seen from there.
- Still things are not quite free. Each costs a four-byte read for each watched cell that lists it,
  and a lane of the tests.

Without AVX2, as on ARM, the index falls back to plain loops and is four to five times slower.
