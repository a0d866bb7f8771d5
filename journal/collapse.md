# How a few slow machines brought down a cluster

**Later correction:** the separate machines of this entry were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given for their misses are our guesses of the time.

## Problem

`city --side 16` ran on 32 machines with two servers each. Two of them had most of their cores taken by other tenants. Within 20 s the *whole*
cluster was seconds behind, and clients changed server 6,500 times a second. With the concert it was still down 90 s after the last change.
Healthy servers with no more viewers than before had single steps of 3 to 13 s.

Stopping and starting four of 25 or 36 servers on one machine, several times a second, hurt only their own clients. So we went back to
separate machines, timed each part of any slow step, and overloaded a small cluster on purpose: `concert --side 8 --fans 12000` on ten machines
of 4 cores, with two servers each. That showed four things, each feeding the next.

1. **A late packet cost two snapshots.** A link that is silent for 300 ms is bypassed. The first delivery by the new path
   then comes out of turn, and the mirror began again from snapshots. So it did on the way back. That added load to the very machine that was slow.
2. **Any server that a client asked three times kept it**, and took on its region. One slow server's clients asked eight others.
3. **Objects from a lagging feed are [withheld](ordering.md)**, and new ground brought up to 67,000 of them. Every page of every feed then looked at them
   all. The longer the step, the more pages waited for the next. *This was the collapse*: all the time of the worst steps went there.
4. **A rush of logins into a crowd filled its owner's network** with sets, so its log and its helpers' snapshots couldn't get through. Its steps looked well.

## Options

| | chosen | rival, and why not |
| --- | --- | --- |
| 1 | A publisher keeps 1.5 s of deliveries, and goes back over them when asked. | Hold early deliveries until the late one comes. If the link is really cut, it never does. |
| 2 | Strangers send such a client to the region's heirs, who would get the region anyway. | Never keep it. A server that only clients can't reach would lock them out. |
| 3 | The withheld are sorted by the region that can release them, and by floor. | One floor for each region. It would keep rising, and old objects would never be released. |
| 4 | A server that is sending much, for a crowd whose region answers late, refuses logins to it. | Bound the bytes of sets in flight. It needs no symptom, but must ask the kernel about each socket, and slow clients could use it up. |

Only the chosen ones were built. These are single runs of that overloaded concert, on the same machines and seed (3067468382):

| | streams begun again, a second | the longest step | after the last change |
| --- | --- | --- | --- |
| before (0c8806b) | 2 to 46, mostly over 10 | 10 s | not quiet in 30 s |
| with 1 and 2 | 0 to 14, mostly under 5 | 49 s | not quiet in 30 s |
| **with 3 too** (45a78e9) | 0 to 19, mostly under 4 | 1.1 s | quiet in 18 s |

The fourth was measured by `concert --side 16` on 64 machines, seed 4079069466. Without it, two of three runs had logins refused as `UNAVAILABLE`, and ended there.
With it, as yet without the test for sending much, both logged in within 21 s.

## Choice

All four (45a78e9, 7c83322). A team also counts the helpers that are on their way, and one that finds it full stays away: each member invites, and we had seen about 24 come
where 16 may. With about 24, the owner was deposed again and again. With the limit kept it wasn't, in one run.

**What remains**, besides [what the whole world showed](whole-world.md), is the owner's one thread, and its network. It sends every change of the crowd to each server that mirrors it, and in a city of 64 servers it is full.
[The concert is stable there, but late](past-runs.md#the-concert). Helpers that pass the feed on to each other would lift that, and are the next thing to build.
Taking on ground is the other lump: 70,000 objects stop a helper's steps for 150 to 500 ms, and should come a few thousand a step. [Both were built later](feed-tree.md).

## Wrong guesses

- **That the owner's snapshots were why [the first concert at this size](separate-machines.md) failed.** They were a part, and we paced them. We hadn't timed the front.
- **That it was the machines.** Fresh memory does cost them six times as much as used memory, and we spent a while on that.
- **That 1 and 2 were the cure.** They were the largest counters. With both mended the worst step was longer still, and only then did we read the slow steps' own timings.
- **That any late answer from a crowd's region means a choked network.** So does a failover, and the simulator found logins refused after one, in 6 seeds of 8,000.
