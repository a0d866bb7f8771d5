# Simulating the cluster

## Problem

The bugs that lose data need two or three faults within a few milliseconds of a handoff. A run with real
processes tries a handful of faults a minute, and never the same way twice.

## Options

Only one was built. A library that simulates sockets under an async runtime would have tested the shell
too. But the logic already has no I/O, so one loop with an ordered map of events drives the real host,
front, Raft groups, planner and client sessions, and the real checker judges the result.

## Choice

Many small runs rather than few large ones: 1 to 7 servers, 1 to 9 regions, about 1,300 changes and
15 to 30 s of virtual time each. A seed draws its whole scenario first, so it asks the same of every later version.

- **Calm** (10% of seeds): no faults, perhaps a new placement. Every promise holds throughout.
- **Showers** (25%): one machine fails at a time. Each failure excuses 5 s.
- **Storms** (65%): up to ten overlapping faults, blackouts and lying disks among them. Only safety is
  promised until 5 s after the last, and a quarter go on long enough to check that recovery.

Every run must end with all regions whole, all changes answered and all sets equal to the stored world.

    cargo run --bin simulate -- 0 --count 10000        # a sweep, with the rare paths it reached
    MERIDIAN_LOG=debug cargo run --bin simulate -- 218 --record /tmp/218
    cargo run --bin simulate --features meridian-simulator/planted-bugs -- 0 --count 1000 --bug drop-floor

A seed costs 0.06 to 0.12 core-seconds, with debug assertions on. Of seeds 0 to 999, at 9c6d1af:

| planted bug | seeds that catch it |
| --- | --- |
| admitting a handoff twice | 184 |
| publishing before commit | 140 |
| dropping the order floor | 57 |
| acknowledging before fsync | 48 |
| voting from an old disk | 6 |

Seeds 200,000 to 229,999, at 686eb07, made 39 million changes. Two failed, and both have since been fixed.
After one machine's failure the median run paused for 0.8 s. The longest pauses, up to 8.6 s, were not looked
into there; in earlier sweeps all of the longest were a link that kept flapping, against retries that back off.

| rare path | times | in runs |
| --- | --- | --- |
| handoffs | 7,457,353 | 26,273 |
| shipments that had come before | 114,857 | 13,580 |
| shipments ahead of a lost one | 7,492 | 3,143 |
| regions held back from a viewer by its floor | 870,032 | 23,170 |
| disks rolled back | 13,620 | 10,920 |
| disks emptied | 6,837 | 6,060 |
| unsynced writes dropped | 16,626 | 7,223 |
| uncommitted entries overwritten | 4,554 | 3,089 |
| snapshots installed | 51,962 | 12,888 |
| recoveries after a majority restarted | 66,035 | 13,839 |
| such recoveries abandoned | 1,626 | 603 |
| changes refused by a stopped region | 433,014 | 1,013 |
| retries too old to recognise | 1,124 | 31 |
| entries shed for a slow disk | 0 | 0 |

It does not cover the shell (sockets, threads, raft-engine's files), the directory, servers joining or
leaving, forced recovery, crowds or overload. Work takes no virtual time, so its timings are the design's, not a machine's.

## Wrong guesses

We expected it to find lost data in Raft recovery and handoff first. Its first 2,000 seeds found none there, and
152 failures elsewhere, most of them about time (bugs-found.md). Checking the 250 ms in simulation looked like
an extra, and found more than the safety checks did. It caught two wrong answers, each in one seed of tens of
thousands, and one of those came from an earlier fix. A seed's timing shifts with almost any change to the servers, so
a seed that once failed soon stops reaching its bug. The last three fixes were each confirmed on the commit that had failed.
