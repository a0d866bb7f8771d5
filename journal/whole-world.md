# What the whole world showed

**Later correction:** the separate machines of this entry were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given for their misses are our guesses of the time.

## Problem

The customer's world ran once: `city --side 32` with 300,000 viewers and 4 million objects, on 256 servers (7c70707, seed 3891621473). We could get
250 machines, so each had two servers on 4 cores, and 117 more had the bots. It loaded in 50 s, and idled well. **Within 6 s of the first move it was seconds behind.**

Part of that was plain want of cores. The tunnels and the rest of the system took 1.5 of each machine's four, and 0.6 were stolen, which left 0.8 for a server.
But the servers took in only about a third of the changes offered, and hadn't recovered 45 s after the last one. These are means over all servers:

| seconds from the first move | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 | 30 | 70 |
| --- | --- | --- | --- | --- | --- | --- |
| objects in a mirror | 30,000 | 34,000 | 47,000 | 72,000 | 86,000 | 119,000 |
| changes waiting | 4,800 | 16,000 | 49,000 | 94,000 | 147,000 | 84,000 |

Nothing had asked for mirrors to double. A host's turn went from 4 ms to 144 in those same seconds. We made the same thing happen on one machine, with 64 servers
on 12 cores, where a profile and a count of each reason for taking on ground showed a loop:

1. A viewer that doesn't follow its redirect within 120 ms is served where it is, so its server mirrors one more region. When the cluster is slow, that is every viewer who teleports.
2. **Each change of interest had every server look at every object that it owned**, in case one was large enough to be seen from there. That was 20% of all CPU, on
   the hosts. The cost of one change grows with the world, and so does the number of changes.
3. So commits slowed further, and so did moves.

## Options

| | chosen | rivals |
| --- | --- | --- |
| 1 | No ground for such viewers while the server's own changes take over 125 ms to be answered (f37a077). | A fixed number of spare regions, which would have to suit every land. Not built. |
| 2 | A distant region looks only at its 128 largest objects, given that the 129th can't be seen from there (ebe3a49). | One largest size for each region: towers are everywhere. An index kept up at each change: most changes would pay, and few gain. Neither was built. |
| 3 | | Give hosts the cores before fronts, by `renice`. Commits stayed at 15 ms, but fronts' steps went to seconds, their clients left, and mirrors grew faster than before. One run. |

With the second, that search fell from 20% of the profile to about 3%. But **alone it made things worse**: its cost had been all that slowed the growth of mirrors, and they reached 117,000 objects
where they had reached 55,000. With both, in turn with the old code, on an EPYC (`city --side 16 --scale 0.5 --servers 64 --server-cores 16 --seconds 20`, seeds 7730100 to 7730102):

| | sight lag at p50, ms | at p99 | `refused` | seconds until all was quiet |
| --- | --- | --- | --- | --- |
| before (7c70707) | no result, 1,019, 1,262 | no result, 7,533, 10,355 | no result, 5.8M, 6.1M | over 120, 15, 14 |
| after (f37a077) | 525, 990, 416 | 2,867, 19,021, 7,206 | 1.5M, 6.0M, 1.9M | 31, 24, 22 |

Nothing was wrong in the five that ended.

## Choice

Both. The second removes a cost that grew with the square of the world, whatever else is true. The first is a gain in two runs of three, and no cure.
It is slower to go quiet. In the one run that we watched, the misses ended 8 s after the load, and the rest was viewers going home from helpers.

**What remains** is that a server whose step takes over 1.5 s counts as absent. Its viewers go to its heirs, who take on its ground, and are then the likeliest to be next.
That is right for one failure and wrong for a cluster that is short of cores everywhere. At about 1.5 times the load that fits, one run in two on the Xeon wasn't quiet a minute later.
A server that sees most of its peers behind should keep what it has. **The whole world has not run since**, so we don't know whether it would hold on enough cores.

### Slow clients

The first step of the loop needs no slow cluster. In a later run of side 16 on 64 machines (f37a077, seed 675883521) commits took 22 ms, but the bots' machines were full, so their moves were slow. The mean mirror went from 29,000
objects to 110,000, in jumps of about 20,000 that followed single redirects, and the servers took 55 cores where they had taken 33. We infer that each teleport had its old server take on the new ground.
**Players who are over about 40 ms away would do the same**, and no benchmark of ours has any. That is not mended. The rival in the first row is probably the better design after all:
a small allowance of spare ground, and a grace that follows the client's own round trip. It needs bots with a delay to be measured.

## Wrong guesses

- **That a change's cost didn't grow with the cluster.** A change of an object's doesn't. We had counted links, packets and idle CPU, with 256 servers over a world of a thirtieth the objects, where the search was cheap.
- **That the profile's top line was the cause.** It was, and it was also the brake.
- **That two servers would fit on four cores**, since one takes half a core. We had left out what else runs there.
