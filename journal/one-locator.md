# One locator, and one state for a track

## The problem

A gateway had nine ways to find an object: a first guess, the mirror for a contested object, pointers, pursuits, the last handoff, a short cut to a parent, a search for a parent, a search for an absent child, and a search of the running regions.
Each had been added for one bug. What a track was doing had to be read from three flags, an `Errand`, a marker inside its first change's `Lead`, and three tables of its writer's. Eleven bugs had come from there.

## Options

| option | |
| --- | --- |
| Drop the short cuts, and only follow pointers and survey | Each short cut was measured when it came, and keeps some deadline: see [D1](bugs/d1-attachments-wait-a-step-at-each-hop.md) and [D14](bugs/d14-search-for-an-object-is-slow.md). Not built. |
| **Keep the behaviour, and separate what is sought from how it is found** | Chosen. |

A track's `State` says what it sends: its operations, or a lookup of its own object, of a parent or of a child. Its `Locator` says where to send it, by the same three rules whichever object that is. One function takes the answers to all lookups, where there were three.
The times for which regions have had no owner went to `Outages`, and the batches to `Flights`. `gateway.rs` went from 1,021 lines to 781. The crate as a whole is no shorter, since the new modules explain themselves and [probes](known-losses.md) came with them.

The gateway's tests passed unchanged, and so did 1,100 fresh seeds: 500 hostile, 200 with `--tumble` and 400 with `--links internet`.

## What failed

A track grew by some 40 bytes, and the fuzzer of clients' requests failed: one request had made the table of tracks double, to 2.4 MB. The old table doubled too, and had been just under the fuzzer's bound.
A service with 250,000 objects would have had 60 MB copied within one step. The table now grows by pages of 1,024 tracks.

`Lead::SoughtFor` is no longer made. It stays in the enum, since the variants after it are stored by their positions.
