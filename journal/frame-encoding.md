# Updates carry low bits, so one record serves every viewer

## Problem

`city` sends 46 million updates a second, from 400,000 changes. The goal is at most 10 bytes an
update, with nothing rounded. Deltas are small, but depend on what each client holds, and a crowd's
clients all hold different versions. Absolute records can be shared, but are large.

## Options

1. **Whole states**, written for each viewer.
2. **Shared absolute records**, which leave out the fields that an object has never changed.
3. **Exact deltas.** The server remembers what it sent each viewer, and writes the shortest record
   that will do.
4. **Shared low bits.** A record has the low bits of the version and the place, and the client takes
   the nearest value that ends so. That is right for any state that is recent enough. Each change is
   encoded three times: for states up to a tick old, up to 2.5 s old, and of any age.

Medians of three seeds. Bytes are frames' bytes over all enters, updates and leaves:

| | `city`: bytes | µs a frame | MB | `concert`: bytes | µs a frame | MB |
| --- | --- | --- | --- | --- | --- | --- |
| whole states | 21.6 | 8.2 | 172 | 22.1 | 39 | 292 |
| shared absolute | 11.3 | 2.1 | 158 | 11.6 | 15 | 302 |
| exact deltas | **7.4** | 12.4 | 708 | **8.1** | 82 | 4,243 |
| **shared low bits** | 7.6 | **1.9** | 159 | 9.1 | **14** | 299 |

    meridian-benchmarks view city --side 4 --servers 4 --seconds 6 --seed 11
    meridian-benchmarks view concert --servers 8 --only 2 --seconds 6 --seed 11

The rivals are in commit 4a55a85, as `MERIDIAN_TRIAL=encoding=2`, `1` and `3`, and the next commit
removes them. Memory is the whole benchmark's peak. The machine was a 32-core Xeon at a load of 45 to
70, and times are one thread's CPU time. All four use the same layout, so the exact deltas still
spend four bytes on flags, handle and version. A layout made for them might save one more.

## Choice

Shared low bits. They are within a byte of exact deltas, at a sixth of the CPU, and keep no state
for any pair. Sending an update is one 16-byte copy. [The layout](../docs/reference/frames.md) has the rest.

The price is paid when a change comes in: three records, and a note of how far the object has
drifted. All of taking in a change, index included, is a quarter of the view's cost in `city`.

## Wrong guesses

- We feared that enters, at about 50 bytes, would spoil the average. They are under 1% of `city`'s
  events, and a walker's step of 7 bytes decides it.
- Encoding a record on the stack and then copying it out looked free. That one copy was the hottest
  line of the view in `city`. It seems to have waited for earlier writes that had missed the cache.
  With the record built in registers, and its memory prefetched, taking in changes fell from 0.40
  cores to 0.27.

These workloads turn only between legs. By arithmetic, objects that turn at every step cost 2 bytes
more, and ones that climb and tumble 8 more, which is over the goal.
