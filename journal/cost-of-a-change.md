# What one change costs

## Problem

A crowd's region makes 365,000 changes a second, and three kinds of thread must each take every one of them alone.
In `concert --servers 24 --uneven`, a helper's `views` thread spent about 800 ns on each change, which is half of a slow server's time. The owner's `host` thread was 56% busy on a fast server, so no slow server could own the region.
A front spent about 2 µs on each change that a service sent it. In `fleet`, the `views` thread was 78 to 89% busy.

Nothing here may alter what a client is sent, or what is on a disk.

## How it was measured

`meridian-benchmarks intake` plays a workload through a real region, publisher, mirror and view, and empties the caches before each one's turn. It has one region, and no sockets or disks.

    cargo build --release -p meridian-benchmarks
    taskset -c 0 target/release/meridian-benchmarks intake concert --seconds 3 --seed 5

Each figure is nanoseconds for one change: the range of the medians of four runs of `concert`, or two of `fleet`. Old and new ran at the same moment, on neighbouring cores of a busy machine.

| | `concert`, before | after | `fleet`, before | after |
| --- | --- | --- | --- | --- |
| the owner checks a batch | 58 to 75 | 41 to 48 | 65 to 69 | 47 to 48 |
| the owner applies and publishes it | 458 to 653 | 196 to 300 | 665 to 687 | 379 to 386 |
| a follower applies it | 338 to 460 | 145 to 190 | 465 to 472 | 264 to 267 |
| a mirror takes it in | 331 to 527 | 163 to 213 | 2,912 to 3,090 | 1,385 to 1,408 |

The frames had the same number of bytes before and after. A plain move takes 17.5 bytes in a feed, and took 22.8.

## Where the time went

There were two causes, and neither was the amount of work.

- **Finding memory.** Each change touches about eight pages, and on a virtual machine each costs a long walk of the page tables. A prefetch waits for that walk too, but several in a row wait together.
- **Reading back what was just written.** A processor can't serve one wide read from several narrow writes. It waits until *all* earlier writes are done, and those are to cold memory.
  Rust causes this whenever a struct is built field by field, and then moved or passed by value. One such copy of a pose was 57% of `View::update`, and another was 72% of `Index::put`.
  In `perf annotate` it shows as one hot instruction just after a load from the stack. The cures are a reference, or `#[inline(always)]`.

## What was built

| part | change |
| --- | --- |
| Feeds | A plain move has a short form, whose first two bytes give the lengths of all its numbers (`plain_move.rs`). |
| Mirror, region | Ids are found in a table with linear probing, so an id's entry can be fetched before it is needed (`id_table.rs`). |
| View | Records are encoded only for the ages that frames have asked for in the last 10 s. A server with no viewers encodes none. |
| Index | An edge's objects are a list to which each coming and going is appended (`key_set.rs`). Hash sets were half of a fleet's intake. |
| Groups | A whole group is fetched, a level at a time, before it is carried. A cell remembers the slot of each candidate's parent. |
| Region | Records lie side by side, and 64 are fetched at a time. A batch is read where it lies, and not unpacked whole. A service's plain move needs no `Plan`. |
| Links | A packet is encoded into a buffer of about the right size, and is not copied into a batch before it is encrypted. |
| Front | A Submit's plain moves are read directly. Anything unusual goes to the generated decoder, and the fuzzer holds the two to the same result. |

## On real processes

These are single runs of `concert --servers 24 --uneven --links 40 --seconds 10 --seed 1953758168`, on a machine that was also compiling. Time was slowed three times before, and four times after.
The second build also had other changes, to feeds and to view moves, and lacked the row for links.

| | before | after |
| --- | --- | --- |
| the owner's `host` thread | 56% busy | 38% |
| a slow follower's `host` thread | 59% | 40% |
| any other fast server's `host` thread | 10 to 15% | 9 to 14% |
| the intake of a fast helper, by its share of the profile | about 800 ns a change | about 320 |
| the owner's turns of over 10 ms, in the timed part | 12 | 2 |

The owner's longest turns were its snapshots, one every 3.6 s. Each cost its thread about 7 ms, of which half was faulting in new memory and joining the parts. It has since come to [take them a part at a time](failover.md#an-owners-snapshot).

`fleet --side 3 --servers 3 --tls --slow-time 3 --seconds 6 --seed 5` ran in turn with the old build and with late states of the new one. The machine's own load moves these figures by as much as the change does.

| pair | `views`, before | after | promises, before | after |
| --- | --- | --- | --- | --- |
| first | 57 to 64% busy | 56 to 59% | 717 misses | kept |
| second | 51 to 66% | 45 to 53% | not noted | kept |
| third | 66% | 58 to 60% | 446,000 misses | kept |
| the last build, alone | | 47 to 63% | | kept |

Most of that thread's time in a fleet now goes to frames, and to cells catching up with what was carried. The one run of the full `fleet --servers 6 --tls` was invalid, since the machine was full. So its goal of 60% is not yet shown.

A front's busy share showed no change that stood out from the noise, although reading Submits fell from about 7% of its profile to 2.5%.

## Options that were not taken

- **Huge pages** save a further 15% of the owner's and the mirror's time in the benchmark. [They cost memory](cold-memory.md), and a page fault may wait for the kernel to compact memory. Using them only for tables of several megabytes has not been tried.
- **Dense keys in feeds** would spare the mirror one lookup, about a fifth of what is left. But every owner would have to keep its keys across a failover.
- **A narrower feed tree.** A third of the owner's time is now in copying, encrypting and sending, mostly for the eight helpers that it writes to itself. Five would reach 23 helpers in the same two hops, but more of them would need the second.
- **Smaller tracks in the gateway.** A track has about four cache lines and is fetched three times for each change. That is now the largest part of a front's cost for a change.

## Wrong guesses

- The new benchmark first showed 300 ns for the old mirror, against 800 on real servers. We blamed a warm shared cache, but sweeping a gigabyte changed nothing. The benchmark had huge pages, which servers don't, and it now has none.
  The rest of the gap comes with a busy machine.
- We fetched each record a fixed few requests ahead, so that the waiting would overlap with the work. Fetching 64 in one burst was a quarter faster: 232 ns for the owner, against 305.
- We worked on a copy of an object's history, to avoid reading back narrow writes. The copy was kept on the stack, and stalled twice where the original had stalled once.
- The allocator's `_mi_page_malloc_zero` in a profile is not the zeroing of pages. It is every small allocation, meeting a cold free list.
