# What it costs to reopen a fan

## Problem

A failover, a drain, a server's return and a robbed machine all open thousands of views again. In 0.3.0 one fan of the 20,000 concert cost about 4 ms of thread time and 450 kB, by probes on a Xeon.
The plan was 0.5 ms and 30 kB: check the `Watch`, send the nearest 200, and let the rest take its usual turn.

**The first frame now takes half the time, and a resumed fan 100 kB less. The bytes are still about 410 kB, and a login is no cheaper.** The plan's way to 30 kB would break `stale`, as shown below.

## How it was measured

    meridian-benchmarks view concert --servers 1 --one-in 16 --wobble 20 --seconds 8 --moves-per-s 600 --by watch --seed 1

The machine was a virtual EPYC of 32 cores, at a load of 50 to 130, where one build's times differed by half from run to run. So each pair of builds ran at once on one core, and only figures of one pair compare. Each is a single run.
The time of "later frames" is a difference of large numbers, and varied from 0 to 900 µs. Their bytes are exact.

| a fan, in µs and kB | by `Watch`, before | after | by export, before | after |
| --- | --- | --- | --- | --- |
| the old view exports | | | 623 | 545 |
| the client lists or renumbers its set | 960; 47 kB | 708; 47 kB | 767 | 493 |
| a front checks the `Watch` | 160 | 156 | | |
| two fronts pass the set | 36; 47 kB | 34; 47 kB | 81; 202 kB | 74; 202 kB |
| **the first frame** | **1,224**; 243 kB | **617**; 243 kB | **1,083**; 221 kB | **671**; 221 kB |
| later frames, beyond the usual | **265 kB** | **165 kB** | 166 kB | 166 kB |
| a bot or a relaying front skims the first | 498 | 445 | 489 | 440 |

| by `Watch` | first frame, before | after | later kB, before | after |
| --- | --- | --- | --- | --- |
| `concert --scale 0.25` | 192 µs | 119 µs | 125 | 43 |
| `concert --fans 50000` | 2,438 µs | 1,298 µs | 356 | 300 |
| `city --servers 16 --only 4` | 130 µs | 86 µs | 7 | 7 |

On real servers, with the other changes of this round up to then, one run of `concert --servers 8 --tls --wobble 20 --seconds 18 --faults kill-crowd` was clean, with troubles of 3.1 and 3.1 s (seed 2795892584).
It had a probe, by which a resumed fan's first frame took 0.6 to 1.2 ms by the wall clock, a moved fan's 0.9 to 1.6 ms, and a login's 1.5 to 2.1 ms. Hardly any viewer needed a second turn as a guest.
Without those, and without the shared states, a run had troubles of 5.1 and 5.3 s and 258,000 misses. Two runs can't say how much of the difference is this work's.

## What was changed

| change | its own gain |
| --- | --- |
| **A floor says that its viewer was crowded**, in one bit. The next view rations it at once, for up to 3 s after that floor | 100 kB, which were two frames with every change |
| **The first look rebinds the plain objects** by a sort and a merge of ids, from a table of 16 bytes an object. It lists only the rest, and reads an entry only to write it | 940 and 875 µs became 770 and 630, on a quiet machine. On real servers, admitting and rebinding went from about 15 core-seconds a run to 11.5, for a tenth fewer views |
| **States are encoded once**, in a table of 32 bytes an object that exists only while large sets arrive. A change clears one bit, and the next viewer encodes the state again | The rest of the halving, at 600 arrivals a second. At 50 a second it is 854 µs against 860 |
| Clients renumber with the radix sort | A third of their 600 to 770 µs |
| An export fetches less of each object, and has no branch on whether it has moved | 12 to 27% |
| What has gone out of sight is fetched ahead, and so is a set that its last server still knows. A skimmer seeks no parents if it has had none | Not measured apart. The lookups took 0.2 of a failover's core-seconds, and the parents 0.14. Both have left the top of the profile |

The bit is exact. A count proves a crowded second that ended at most 1.25 s before it, and the promise runs for 5 s after that. Only a view's own count sets the bit, or a client could stay rationed by connecting again and again.
The price is 16 bytes for each mirrored object, and 32 more for 10 s after a large set has come. Nothing changes on the wire but the opaque floor.

## Why the rest can't wait for its turn

This was worked out, and not built.

- **A move by choice is in normal time.** A distant object may be 1.6 s old as its view ends. Lots go by keys, which differ from mirror to mirror, so it may then wait another 1.6 s. The promise is 2 s. Half of the set would have to go at once anyway.
- **After a failover every distant object is overdue already.** Its turn would add 1.6 s to the trouble, whose goal is 2 s in all.
- **It would save few bytes.** A list's insertion is short since the client's state is known to be recent. A `Watch` gives only a lower bound, so each insertion would carry a whole state: 6 to 15 bytes more, against the 18 that the rebind saves.
- **The floor is about 220 kB in this protocol, and not 30.** Each of 10,000 objects needs a handle, at 5.5 bytes, and each moving one a predictor, which is the 165 kB of the later frames. Those come over a whole lap, and a row shares their encoding.

## What failed

We took the cost for instructions, and it is cold memory: 30 to 50 ns for each line, even when it is fetched ahead. Four designs therefore gained nothing.

| design | the first frame, old against new |
| --- | --- |
| A private hash table of the brought ids, in place of the mirror's | 966 and 998 µs |
| Rebinding in the order of positions, with a lookup in the mirror for each | 984 and 1,285 |
| The sort and merge, from two tables of 24 and 16 bytes an object | 1,282 and 1,315 |
| Packing an exported set row by row, with no list of unpacked rows | The export took 782 and 740 µs, and a front's check of a `Watch` 155 and 197 |

## What is left

- **A mirror that is newer than the versions in a `Watch` sends all the data again**, which doubles the first frame on a server that has just restarted. A floor could vouch for a stamp as of which the whole set was current. That must allow for orphans, quiet feeds and debts, and a mistake would leave wrong data for good.
- **A login** writes 480 kB in 0.7 to 0.9 ms, and then two frames with every change. Only a count proves that it is crowded. Its distant objects could enter after that count, at the price of 300 ms of its second.
- **Attached objects** are still listed and judged one by one. Only their states are shared.
- A rebind in bits, like a packed enter, would take about 14 bytes in place of 23. It needs a new feature in every SDK.
- The bots take more CPU for a failover than the servers do: 5.6 core-seconds against 3.
