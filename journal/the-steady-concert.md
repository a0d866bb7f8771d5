# The steady concert, and a still crowd's first move

## Problem

`concert --servers 8 --tls --wobble 20` was to take at most 85% of 0.3.0's cores, and `crowd-still` was to be clean.
**Both goals are missed.** The concert takes about what 0.3.0 does. The still crowd's first move misses tens of deadlines where it missed 23,000, and about half of such moves miss none.

## How we measured

The machine has 32 virtual threads of an EPYC (Zen 5), and no performance counters. Its speed wanders by 5% within a minute, so small gains were measured with clusters side by side, on one seed and under the same bots.
It is faster than the scoreboard's: the concert takes 13.0 to 13.9 cores here.

We also ran f7cf9b1f and e608baae in turn on a second machine, three times each. Its host withheld 34 to 473 core-seconds from every round, so we discarded them all.
For the record, the concert took 17.4 to 17.7 cores before and 15.8 to 17.4 after, but it sent fewer updates in the cheaper runs. Every concert and every still crowd missed over 100,000 deadlines there.

## Where the time goes

This is 3 s of the clean concert on 76d9467f, in cores.

| | outside the kernel | in it | the largest parts |
| --- | --- | --- | --- |
| fronts | 2.5 | 3.8 | Sending has 2.4 of the kernel's, and bare acknowledgements within `recv` 0.45. rustls's layers take about 0.45, the cipher 0.25 and copies 0.25 |
| views | 4.9 | 0.2 | Feeds take 0.5, sight 0.4, tracks 0.35 and joining 0.3. No line has 2% |
| hosts and disks | 1.4 | 0.5 | |
| bots | 2.0 | 3.9 | |

The kernel's 4.5 cores are [at their floor](cheaper-sockets.md#the-kernels-part). So the goal needs a quarter off all the rest, in which the hottest lines are waits for memory, and often the fetches that were meant to hide those.

## The steady concert

Four clusters ran side by side, once: `concert --side 3 --scale 0.4 --fans 7500 --servers 3 --tls --wobble 20 --seconds 20`. All were clean, and sent 5.5 bytes an update.

| | the servers' cores | MB |
| --- | --- | --- |
| f7cf9b1f | 3.60 | 921 |
| **76d9467f with this entry's changes**, but for the hand-over | 3.57 | 926 |
| that, with one arena, and huge pages made later by a thread (b0c69731) | 3.55 | 974 |
| or with one arena, and huge pages everywhere | 3.52 | 980 |

In an earlier run, with two servers each, f7cf9b1f took 2.11 cores. With only the change to long frames and the fetch of leaves' entries, and under a profiler, 76d9467f took 2.17. So this round's floors and departures had cost up to 3%, which is now won back. The city was not measured on a quiet machine.

| change | its own gain, as a share of the views' samples in two profiles |
| --- | --- |
| A leave's entry and the viewer's departures are fetched ahead. Noting departures had brought back the wait that tags had removed | the departures from 2.0% to 0.9; the entries not timed alone |
| Frames are cut from blocks of 128 kB and not 32, and the next one's room is fetched ahead | from 2.0% to 1.1 |
| An insertion's flags no longer go through an array's `map`, which wasn't inlined; a due view is fetched whole | not timed alone |

The second profile is of a larger crowd than the first, so these are rough.

## The first move

**The journal had blamed the views, and it was mostly the fronts.** A front copied each frame of over 16 kB to put its notice before it, on its own thread and into fresh memory. Then each part took two TLS records and a system call. A first frame took up to 64 calls.

Each row is one run of `crowd-still --servers 8 --tls --wobble 20 --seconds 12`, under a profiler, with all the changes above it. The surge and the jump missed nothing, but for one pair at the edge of sight.

| change | misses at the first move | sight lag at p99.9, in ms |
| --- | --- | --- |
| none | 22,824 | 332 |
| **Parts borrow their frame, fit one record each, and go out in one call** | 620 | 225 |
| **The first row begins the tracks of a rush, and rows share its insertions** | 31 | 209 |

In the harness the second change, with the small ones above, took the move's three ticks from 183 ms of CPU to 153, with the same bytes.

One move in a run says little, so a patched workload had the crowd move for 1 s in every 6, and servers switched between variants. Memory was given back after 2.5 s. These are the stale states of each move, in two runs, on 32 cores and on 29.

| variant | moves | in all |
| --- | --- | --- |
| a piece's frames are handed over at its end | 10, 78, 5, 343; 0, 0, 1,539 | 1,975 in 7 |
| **or after each megabyte** | 3, 67, 0, 0; 29, 0, 4, 0, 106 | 209 in 9 |
| that, and pools take four threads however full the machine is | 0, 0, 0, 102; 237, 539, 305, 0, 0 | 1,183 in 9 |

## What failed

- **Huge pages, for the fourth time.** A random read takes 210 ns with them and 370 without, yet they save 1.4%. A page that the host has never provided takes 5 ms. Touching and freeing one first brings a collapse down to 0.8 ms, so their stalls can be avoided. But the allocator splits some 25 a second again.
- **Counting an object twice if it changed twice before a late frame** (c1e755b4), so that a late server rations sooner. In the harness with `--merge 7` it saved 8% of the move's updates. Real servers missed 69 states in seven moves with it, and 11 in six without.
- **Fetching ahead** for a view's review, and for an avatar's settings. The waits only moved.
- **Reno on loopback** showed no gain in one run. **Four cores for each server** saved 3%, and doubled the waits for a core.

## What is left

- The first move costs about 3.5 core-seconds more than usual, within 0.3 s: 1.4 in views, of which a quarter is page faults, 1.3 in fronts and 0.8 in bots. This machine has about 15 cores idle, so it is at the edge. A slower one is beyond it.
  Nearly all of that goes by bytes, which [the promise demands](the-start-of-motion.md#where-it-comes-from).
- TLS records of our own would save up to 4% of the servers. We kept [the decision against them](cheaper-sockets.md#our-own-records-against-rustlss). rustls 0.24 is still not released.
- Nothing else that we found is worth 1%.
