# The time and memory of an import

## Problem

Four million objects took 104 s and 1,223 MB to import, and 1,000 MB to export.

## Wrong guess

We blamed the servers. Each creation is a handoff from its id's home, and 1,024 regions have a million channels with four objects each. So we planned better orders of creation, and thought of a bulk path in the regions' rules.
But the command itself took 94 s of CPU in those 104. It kept 16,384 futures in a `buffer_unordered`. We did not profile that. Most likely Tokio's budget of 128 answers a turn had the others polled again and again.

## Changes

| change | by itself | where |
| --- | --- | --- |
| Await answers in order, from a plain queue | 20 µs of CPU an object became 4 to 5 | busy machine |
| 32,768 changes at once, and not 16,384 | 35.7 s became 30.4 | quiet, one run |
| Sort through temporary files | 1,167 MB became 66, with no gain in time | busy machine |
| A small first page, for 60 regions at once | With the larger window, 500,000 objects on 1,024 regions took 7.5 s and not 10.2. Their export took 3.2 s and not 4.3 | busy machine |
| Not kept: a turn's 32 regions from all over the land | 30.1 s became 28.4 | quiet, one run |
| Not kept: the same with 96 regions | 23.7 s became 21.1 | quiet, one run |
| Not kept: 8 targets and 128 homes a turn | 10.2 s became 13.5 | busy machine |

Commit d81f1e7f has those orders. The first two may be real gains, but each has one run, on a machine whose speed drifted by more.

The sorter is ours, so that it can count bytes and be read several times.

## Result

`benchmarks/backup`, with 4 million objects in 1,024 regions, and 16 servers on a quiet machine of 32 cores. The two took turns, and every export was compared with its source.

| | e1bf98cf | d81f1e7f |
| --- | --- | --- |
| import, s | 103.7, 114.7, 85.8 | 30.4, 30.1, 23.7 |
| import, MB | 1,223 | 68 |
| export, s | 14.5, 15.6, 12.4 | 11.5, 10.7, 9.1 |
| export, MB | 980 to 1,002 | 73 to 77 |

The command is still busy for two thirds of an import, on one thread, with a flat profile. One server's intake would allow 5 s. Parsing on other threads, and several connections, come next.

On other inputs, once each on the busy machine: 4 million objects in four regions, most of them in one, took 96 and 63 MB. Groups of five with 1 kB in each object took 103 and 75 MB.
Groups gained no speed: 100,000 objects in groups of five took 3.9 s before, and 4.0 s with the queue alone. Each child must find its parent, and the command is mostly idle.
