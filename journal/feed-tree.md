# A crowd's feed: slices, shared events and a tree

## Problem

A crowded region makes about 280,000 changes a second, and every server that helps with the crowd needs them all. Its owner made a page for each of those
servers and wrote it to that server's link, on the one thread that also commits the region's log. That thread took 0.37 of a core with 7 helpers, and 0.75 with 15.
Teams were limited to 16 for that reason. A giant that moves has the same effect in packets: one to every server that sees it, for each entry.

A new helper was also sent the region's 70,000 objects in one page, which stopped its steps for 150 to 600 ms. After a failover every helper was sent such a page.

## Options

**For the owner's cost:**

1. **Pages**, as they were. `--feed-fan-out 65535` still writes every delivery from the owner, though helpers now share their events.
2. **Topics.** An object's topic is its cell and its class of size, and servers subscribe to topics, so that all get the same bytes and can relay them. This was the plan. We didn't build it.
   An object that changes topic would have its events in two streams with the same stamp, so the mirror would need a new rule of order. Every mirror would grow by the coarser filter.
   And a relay would hold subscriptions and a history, which must be handed on when it dies.
3. **Shared events, and a tree that keeps nothing.** Whatever happens inside a region reaches every server whose interest covers that region. So those servers' pages are the same bytes already, but for objects that
   leave. The owner encodes them once. It still numbers each server's deliveries itself, but hands them in bundles to eight servers, in which shared bytes appear once. Each keeps its own and splits the rest in the same way.

**For new ground:**

1. **The mirror reads a large page over several steps.** The region's changes would wait behind it, and the viewers already on that server would be late. Not built.
2. **The owner sends slices, and the changes go on meanwhile.** It lists what the mirror has yet to be told. An object that changes while it is listed is told in full at once. The mirror grants one slice of 256 kB in each of its steps. ([Since changed](rushes.md#a-new-helper-took-in-half-of-the-crowd-at-once) for plain moves.)

## Measurements

The owner's host thread, in cores. Each is one run in [slowed time](../docs/testing/benchmarking.md#slowed-time) on a machine of 8 cores, and those machines differ by up to two times in speed.
So the last column divides by the host of a follower of the same region in the same run, which applies the same log and publishes none of it.

| run | helpers | design | seed | owner | follower | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `concert --servers 8 --slow-time 5` | 7 | pages | 1388274382 | 0.37 | 0.21 | 1.76 |
| | 7 | shared events, all sent directly | 2084449212 | 0.37 | 0.24 | 1.54 |
| `concert --side 8 --servers 32 --slow-time 8` | 15 | pages | 2785300920 | 0.75 | 0.33 | 2.27 |
| | 15 | **tree of 8** | 2853093150 | 0.68 | 0.37 | 1.84 |
| | 15 | tree of 4 | 2914300194 | 0.55 | 0.32 | 1.72 |
| `concert --side 16 --servers 64 --slow-time 16` | 15 | pages | 468141960 | 0.74 | 0.33 | 2.24 |
| the same with `--links internet`, slowed 20 times | 15 or a few more | **tree of 8** | 2184474477 | 0.46 | 0.29 | 1.59 |

With pages, eight more helpers added half a follower's work or more. With the tree they added between nothing and 0.3, which is about what these single runs can tell apart.
A tree of 4 was no better by enough to put a city's neighbours behind each other. Sight lag at p99.9 was 137 ms with pages, 169 with the tree of 8 on a machine that was nearly full, and 141 with the tree of 4.
Slowed time hides what a hop costs in a real thread's time. [A later entry](threads-and-teams.md#the-feed-tree-against-sending-directly) measures giants with 256 watchers, where the tree loses. We did not time a helper's longest step before and after the slices.

The simulator ran 6,900 seeds with slices of a few objects and trees of one to three branches, and none failed: `simulate 100000000000000 --count 6000` is most of them.
Another 1,000 with `--links internet` had four that were `stale`, all on an object of the players' scenario that is late without these feeds too.
A sweep with events did find a bug in the slices: an object that was waiting for its slice could emit an event ahead of the ones that the slice would repeat.
Pages were replaced in 3304541, and a8b4022 brought the slices.

## Choice

The last of each. The stream from an owner to a mirror is the same as before, so all the rules of [order](ordering.md) stand. To the mirror, a server that fails while it holds a bundle is a lost packet.
The next delivery comes by another way, since the tree is drawn afresh for each entry. It shows the gap, and the owner sends what is missing directly. That costs about three steps.
Two simulated stories kill, cut off and pause such a server, and hold everyone else to the ordinary deadline with no excuse.

Until the last slice of a snapshot, the mirror doesn't count the region's feed as having passed any new stamp, since it may still hold older states. So a viewer that changes server just then waits for the objects that stand still.

Three mechanisms went: the limit of 16 on a team, the extra load that an owner counted for each helper past the eighth, and the refusal of logins while a crowd's region answered late.

**What still grows** with the number of watchers is a delivery's header, of about 40 bytes, and a test of each giant's change against each watcher's interest. A region's eight neighbours get pages of their own. After a failover each helper gets its own slices. ([Since changed](failover.md).)

## Moving a crowd's views

Profiles of failovers and returns showed three more costs, all from sets of 14,000 objects.

- **Memory.** When a server dies, 3,000 fans reconnect within a second. Each waiting view copied its set at once, so the servers took 2.3 GB more, and page faults were a quarter of the fronts' time.
  A view now reads its set at its first frame, on whichever thread writes that.
- **Steps.** Ten views could leave in one step, which took longer than a step. The limit is now 30,000 objects, so two or three go.
- **Links.** A front that was behind read only 128 kB from each other front in a step. We saw 600 views given up at once with no failure, and infer that those links had overflowed. Links now share the time between steps that new clients already had.

`concert --servers 8 --faults kill`, in slowed time, one run each:

| | slowed | seed | worst pause | `late`; `leaked`; `stale` | peak memory over the usual |
| --- | --- | --- | --- | --- | --- |
| pages, on a machine that was half as fast | 5 | 889460100 | 4.3 s | 15; 9; 419 | 1.50 |
| with slices and the tree | 5 | 2084449212 | 3.1 s | 2; 1; 33 | 1.75 |
| the same, on the slow machine | 6 | 2817278416 | 3.2 s | none | 1.37 |
| **with these three too** | 7 | 4034686298 | 2.7 s | none | 1.26 |

The bench called all four invalid, since its bots fell behind, and they were slowed by different amounts. So they show a direction and prove little.

## Spending the budget

A crowded viewer's far objects get their turns just often enough to keep the promise. With `spend_all`, each frame also spends half of what the viewer has saved up. That needs no estimate of the crowd, since
the savings settle wherever spending equals the budget. [The median fan's far objects](past-runs.md#the-concert-in-slowed-time) then come every 0.5 s and not every 1.6.

## Wrong guesses

- **That a team needed no limit once its owner was spared.** Over half of 64 servers then came to mirror the concert. A mirror of the crowd costs a helper about a fifth of a core, which is more than its viewers cost in so large a team.
  So a team grows past 16 only while its members have twice their comfortable load.
- **That only crowds enlarge a mirror.** In `city --side 16 --servers 64 --links internet` one server mirrored 223,000 objects, against a median of 28,000. The lightest server could accept everyone's invitations at once. A server now helps with at most four regions, and in the next run the largest mirror had 97,000.
- **That the owner was the busiest thread.** Every helper's front is busier. It takes in all the crowd's changes, and reads and answers its own clients, and only its frames are shared with other threads. That is the next thing to split.
