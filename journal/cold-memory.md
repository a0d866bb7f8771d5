# Following the bottleneck further: cold memory, and one thread's turn

## Problem

After [one beat](one-beat.md) the profile was flat, `city` took 8 cores, and the concert was late: 16.7 cores, and a sight
lag of 376 ms at p99.9. Yet one concert server's view cost 0.74 of a core in `meridian-benchmarks view concert --servers 1 --one-in 8`,
and 1.2 in the real run. The same code can't be that much slower by doing more.

A loop that chases pointers showed why. On this virtual machine a read from anywhere in 16 MB takes 186 ns. Each step's work
is cold, since a server sleeps between steps and wakes on any core. So the cost was not instructions but misses, and above all
misses that wait for one another, or for a line that another thread has just written.

## Options

Times on a shared machine wander by a third. So old and new ran *at the same moment*, on the same 20 cores and seed,
one run each. That shows differences of a few percent, but the figures compare only within a row.

| attack | run | cores before | after |
| --- | --- | --- | --- |
| Tracks in a slab, named by key and fetched ahead. Connections and viewers fetched ahead. Other threads woken only for a step of over 8 ms. `sendmsg` for `writev` (98d1763) | `city --side 4` | 1.80 | 1.61 |
| Parties sifted by the thread that looks, and the nearest found in the same pass. Rations' hands in step (5c2896c) | the view alone, as above | 0.74 | 0.67, one after the other |
| Each cell refreshed by the thread that looks from it | `concert --fans 4000 --side 2` | 2.90 | 2.91 |
| and a cell's viewers kept on one thread (9688824) | the same | 2.90 | 2.84 |
| All of those, and [the host's share](write-path.md) | `city --side 4` | 1.99 | 1.61 |
| Changes sent on before the feeds are taken in (5a048f8) | `concert --fans 5000 --side 2` | 3.22 | 3.22; p99.9 from 177 to 163 ms |
| Sockets read on a second thread while the feeds are taken in (fc8ab52) | the same | 2.98 | 2.97; p99.9 from 181 to 174 ms |
| Huge pages | `city --side 4`, `storm`, `border` | 1.61, 3.72, 2.90 | 1.53, 3.49, 2.73, but 75 MB more a server |

The bots mattered too, since they share the machine. A fifth of their time went on looking up each enter and leave in a cold table.
They now jot them down, and match them up later (22007cf).

The tick's length is the other large lever. `city --servers 16 --seconds 15` ran three times with each, in turn, on an EPYC machine (6aed6ac and ecf31b4).
The first two runs at 100 ms waited more for their host, so the last pair is the fairest.

| tick | cores | sight lag at p99.9, ms | acknowledgement at p99 |
| --- | --- | --- | --- |
| 5 steps of 20 ms | 10.01, 9.86, 9.22 | 152, 149, 149 | 130, 129, 128 |
| 5 steps of 25 ms | 8.84, 8.82, 8.61 | 170, 177, 178 | 157, 157, 157 |

Fewer, longer steps in a tick of 100 ms saved little: side by side, 1.61 cores with five, 1.57 with four and 1.55 with three, for up to 12 ms of lag.

## Choice

All but huge pages and the longer tick. Huge pages would put `city` 700 MB over its goal for memory, to save 5%. The tick stays
at 100 ms. The longer one saves 7% or more, but misses both goals for latency, and its 30 ms are the slack on which failovers, planned moves and crowds draw.

With the first two rows and the bots' change, the concert's 20,000 fans held for the first time, on 15.2 cores.
[past-runs.md](past-runs.md) has the runs against the baseline, and where the CPU goes now.

A later round went after arrivals, which are what a sudden crowd and a server's return cost. Packing an enter where it is to go took it from 28 ns to 22. Brought objects are found
by key, and not by a search. A branch-free decoder of varints gained nothing (40 ns an enter against 39), and was dropped. Huge pages were tried again on `crowd-sudden`, once: 4% less CPU,
1.3 GB more memory, and many more misses, as the bots stalled on clearing them. The steady concert's profile stayed flat: of 16 cores on its fronts, the kernel has 4.5,
the index about 5, and copying updates 1.1.

## Wrong guesses

- **That neighbours must share a server.** We had put that at 2 cores, and planned to cluster each team by place. Measured
  again, a compact eighth of the crowd cost 0.62 of a core against 0.74 for a scattered one, and moving 12,000 viewers to get there would
  take longer than most crowds last. It wasn't built.
- **That more threads are harmless.** `city` woke a second thread for 4 ms of work. And a step waited for every job to *begin*, even
  with nothing left to do. The front is now one of its own pool, and takes such jobs back.
- **That the later rows would bring the concert's CPU down.** They shorten the step, but it still takes about 15 cores. With the bots
  the machine is three quarters busy, and each thread that we add slows the others.
