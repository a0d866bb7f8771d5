# The owner's thread

## Problem

One thread takes every change of a region: it checks the batch, appraises it, commits it, applies it and publishes it. The goal is a million changes a second with a team, or 1 µs each with the sockets.
At [the full size](where-the-time-goes.md), the crowd's owner's host was 85% busy before any fault, nearly all of it outside the kernel, and its commits took 80 ms. A profile of the concert had nearly half of the owner's own work in the appraisal, which finds that a plain move costs nothing.

The benchmark for this, `meridian-benchmarks intake`, had left out the appraisal, and had one subscriber. With 24 helpers and 20 neighbours, as a crowd has in a large cluster, publishing cost half as much again.

## What was tried

These are `intake concert --seconds 3 --seed 5 --helpers 24 --neighbours 20`, in ns a change, with cold caches. The two builds ran side by side on a busy Ice Lake Xeon.
Each cell has two runs in which the untouched stages, encoding and the mirror, agreed within 10%. They leave out sockets, TLS and Raft.

| stage | before | after | what did it |
| --- | --- | --- | --- |
| checking | 44; 50 | 29; 29 | Rows that fit are passed over without building a request. |
| appraising | 223; 234 | 121; 116 | That, and a bit for each record that says that it is light. |
| applying and publishing | 635; 651 | 479; 479 | The audience is ordered for each of 64 cells, so a move looks only at the neighbours near it. |
| **the owner** | **902; 935** | **629; 624** | |

With one subscriber, applying is unchanged, at 410. We haven't run a real region at a million changes a second.

**Failed:**

- **Reading only the columns that a check needs** gained nothing by itself. The cost was in building and dropping each request. It stays, since the rows that are passed over aren't built.
- **Asking first whether a move reaches a new mirror**, to spare the look at the object's data, gained nothing either. Over half of the samples were on the instructions that fetch the record ahead. We take that for misses of the TLB: 137,000 records lie on 11,000 pages.
  So the record must not be touched at all.

**Not built:** checking a batch in the same pass as its appraisal. Commands are joined while they wait for a new owner, so one garbled batch would spoil those behind it.

A crowd with outfits or held things is still appraised record by record.
