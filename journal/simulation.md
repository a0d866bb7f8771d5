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

From seed 1,000,000 on, 15% also have a crowd of 15 to 30 viewers, and servers that want help with
only a few. From seed 100,000,000,000,000 on, slices are of a few objects and servers [pass feeds on](feed-tree.md) in a tree with one to three branches.
The seeds below each of those are as they were.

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

Each sweep took seeds that had never been run: `simulate FIRST --count SEEDS`. The pauses are each run's
longest after one machine's failure.

| commit | first seed | seeds | failed | pause: median, p99, longest |
| --- | --- | --- | --- | --- |
| 686eb07 | 200,000 | 30,000 | 2, both since fixed | 0.8 s, not noted, 8.6 s |
| 0246adb | 1,100,000 | 10,000 | 1101668, `stale`, since fixed | 0.77 s, 2.0 s, 2.7 s |
| cc5bbbe | 2,000,000 | stopped at about 30,000 | 2005556 and 2011589, `wrong_state`: [the checker's mistake](checking.md) | |
| ed09983 | 3,000,000 | 100,000 | **none** | 0.77 s, 2.0 s, 3.8 s |
| 3fd7c69 | 4,000,000 | 100,000 | 4042602, `late` by 11 ms, fixed in 9f2e9c6. It fails at ed09983 too | 0.77 s, 2.0 s, 2.8 s |
| 9f2e9c6 | 6,000,000 | stopped at about 80,000 | none | |
| a210108 | 7,000,000 | 4,000 | none | 0.77 s, 1.7 s, 2.1 s |
| 513c00d | 7,100,000 | 30,000 | none | 0.77 s, 1.7 s, 2.6 s |
| fc8ab52 | 7,200,000 and 7,210,000 | 4,000 and 12,000 | none | 0.77 s, 1.8 s, 2.3 s |
| about e2573d3 | 9,300,000 | 8,000 | 9307253, `order`: [the checker's mistake](test-changes.md) | 0.78 s, 1.7 s, 2.7 s |
| cac176d | 9,400,000 | 50,000 | none | 0.77 s, 1.7 s, 3.0 s |
| f000ff8 | 10,000,000 | 100,000 | 10097284, `late`, fixed in a170588 | 0.77 s, 1.7 s, 3.2 s |
| a170588 | 11,000,000 | 100,000 | 11097282, `late`, fixed in 4d6f608 | 0.77 s, 1.7 s, 6.1 s |
| 4d6f608 | 12,000,000 | 100,000 | **none** | 0.77 s, 1.7 s, 5.5 s |
| before 7c42a2e, ed9ca59 and a1ac1f0 | 13,100,000 to 13,300,000 | 260,000 | 13136645 and 13285147, `stale`, and 13322418, the checker's mistake. Those commits fix them | |
| a1ac1f0 | 13,400,000 | 200,000 | **none** | |
| f37a077 | 13,600,000 | 100,000 | **none** | 0.77 s, 1.7 s, 4.2 s |
| 03eb800 | 13,700,000 | 100,000 | 13701079, `stale` by 11 ms, [since fixed](bugs-found.md) | 0.77 s, 1.7 s, 3.1 s |

The pauses of 6.1 and 5.5 s are misleading: a change that was under way as a second fault fell is counted from the first.
The sweeps that were stopped are sized by their CPU time. A clean sweep shows that failures are rare, and not
that there are none. The one at ed09983 made 132 million changes, in 99 core-minutes of a release build,
which has no debug assertions. It reached:

| rare path | times | in runs |
| --- | --- | --- |
| handoffs | 25,199,373 | 87,339 |
| shipments that had come before | 706,023 | 51,654 |
| shipments ahead of a lost one | 18,703 | 8,308 |
| errands that missed their object | 3,755,565 | 86,237 |
| packets relayed round a cut | 6,324,661 | 62,349 |
| regions held back from a viewer by its floor | 3,559,119 | 79,988 |
| servers that joined a crowd's team | 83,812 | 13,392 |
| viewers shed within a team | 54,985 | 9,178 |
| helpers that retired | 36,935 | 9,140 |
| disks rolled back | 46,065 | 36,726 |
| disks emptied | 22,905 | 20,369 |
| unsynced writes dropped | 56,916 | 24,667 |
| uncommitted entries overwritten | 14,744 | 9,869 |
| snapshots installed | 179,699 | 44,259 |
| recoveries after a majority restarted | 222,079 | 46,496 |
| such recoveries abandoned | 5,687 | 2,053 |
| changes refused by a stopped region | 1,112,463 | 2,416 |
| retries too old to recognise | 4,197 | 79 |
| entries shed for a slow disk | 0 | 0 |
| objects that the checker could not trace, and so checked less | 2,885 | 2,443 |

It does not cover the shell (sockets, threads, raft-engine's files), the directory, servers joining or
leaving, forced recovery or overload. Work takes no virtual time, so its timings are the design's, not a machine's.

## Wrong guesses

We expected it to find lost data in Raft recovery and handoff first. Its first 2,000 seeds found none there, and
152 failures elsewhere, most of them about time (bugs-found.md). Checking the 250 ms in simulation looked like
an extra, and found more than the safety checks did. It caught two wrong answers, each in one seed of tens of
thousands, and one of those came from an earlier fix. A seed's timing shifts with almost any change to the servers, so
a seed that once failed soon stops reaching its bug. The last three fixes were each confirmed on the commit that had failed.
