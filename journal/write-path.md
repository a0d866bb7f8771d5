# The write path: 700,000 changes a second in one region

## Problem

`stampede` had never been carried on time, and hosts and disks took a third of `city`'s CPU. A profile of `surge`
showed each change decoded four times and applied three times, always to a cold record. Metrics showed
over 200 fsyncs a second on each server, for 50 steps.

## Options

| bottleneck | attack | effect |
| --- | --- | --- |
| A request took 39 bytes, 10 of them its writer's id | A short form for plain moves, and the writer named once for a run (af071bb) | 23 bytes; decoding 69 to 45 ns |
| Requests were moved from function to function | They are borrowed (the same commit) | Applying 119 to 90 ns |
| Followers found every record cold | They apply 384 kB at a time, or when a snapshot or an election needs it (ece514c) | Not measured apart |
| An owner's entries and its peers' came 5 ms apart, and had an fsync each | The first waits for the second (the same commit) | 220 to 110 fsyncs a second |
| Snapshots, and the log kept in memory | Only a snapshot's worth is kept behind one (b6a5798), so they can be further apart (bb26553) | `storm` took 39 a second, and now 24 |
| The owner's **front**: all 70 of `stampede`'s writers stayed on it, each too small to be shed | Small writers are shed too, and faster (64a1f12) | See below |

The nanoseconds are from a throwaway loop over 4,000 warm records, and the first row's moves set no size. Altogether,
in three runs each in turn ([all the figures](past-runs.md#the-write-path)), hosts and disks went from
3.3 to 2.4 cores in `city`, from 1.66 to 1.12 in `storm` and from 1.15 to 0.72 in `border`.

`stampede --fans 200 --scale 1.4 --servers 8`, with about 720,000 changes a second in one region:

| | the owner's front | acknowledgement p99 | `stale` |
| --- | --- | --- | --- |
| Before (three runs) | not noted | 357 ms to 10 s | 2.8 to 6.0 million |
| A cheaper host alone (one run) | 0.75 cores, half of the writers | 396 ms | 2.4 million |
| and freed memory kept for 10 s (one run) | 0.9 cores, two thirds of them | 414 ms | 3.2 million |
| **A cheaper host, and writers shed** (three runs) | not noted | 132 to 142 ms | 222 to 2,794 |

## Choice

All of the first table. Two of three runs with a smaller city around the crowd had no violation.
The owner's host now takes about 0.55 of a core at that rate, and is the next limit. Its snapshot of 5.5 MB
stalls it for 12 to 20 ms. Sharing the fsync costs each commit up to 5 ms, and `border`, which is all handoffs,
shows it: its sight lag at p99.9 rose from 144 to 150 ms.

Two rivals were only argued. Followers could apply nothing and be sent the owner's snapshots, but a failover would then
replay a whole log, an estimated 0.3 s for the concert. And requests of a fixed width would decode faster, but
we estimated that their extra bytes would cost most of that again.

## Wrong guesses

- **That the owner's host was the limit.** On a quiet machine it never passed 0.7 of a core. The limit was a rule that shed only
  writers with a thirty-second of a server's writing.
- **That page faults made snapshots slow,** for the second time. Keeping freed memory cost `city` 200 MB, and cured nothing.
- **That a quarter of the writers could always go at once.** In `storm`, where all servers are about equal, they
  went round in circles. The pace now follows how far a server is above the mean (3eda8d8).
