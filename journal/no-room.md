# A cluster with no room

**Decision.** Every server refuses new logins, with a time to retry, while no healthy server has room and over a quarter of all their steps overrun.
A step overruns if the time by which it began late, plus the time that it took, is more than its 20 ms. The rule is `Balancer::is_cluster_full`.

## The problem

A cluster that has no room should refuse logins, and keep its promises to those who are in. It did neither in time. A server stopped beginning views only when its steps took
20 ms on average, and refused logins half a second after that, or at 100 ms. But the front's step and the views' step follow each other, and steps are uneven, so viewers are late well before then.

    meridian bench concert --servers 4 --serve-arg=--threads=2 --fan-logins-per-s 500 --links 40 --slow-time 3 --give-up --seconds 24 --fans 12000

In that run (seed 1355649935), 37 of 12,000 fans were refused, and those who were in had 83,000 misses. With 20,000 fans who tried again, there were 2.06 million stale states (seed 2707127826).

`--give-up` is new. Without it, a refused player gets in later, and all that it was scheduled to do meanwhile counts as late for everybody who should have seen it. That hides how those who were in fared.

## A wrong guess: the mean load

Commit 26d3418 refused a crowd's logins once every server's load was 60 or more. That cut the 2.06 million to 26,596. But it also refused players for good in a cluster that was steadily 60 to 90% busy, and on time
(simulator seed 1000058), so 0f37235 took it out. A mean says how much work there is, and not whether it is done in time.

## What separates a full cluster from a busy one

We logged every step of the run above, and of a rush into a cluster that has room:

    meridian bench concert --servers 24 --seconds 23 --uneven --links 40 --serve-arg=--threads=4 --slow-time 7 --fan-logins-per-s 1000    # seed 658318777

| cluster | load | steps that overran: the mean over the servers | the worst server |
| --- | --- | --- | --- |
| 24 servers, in the worst second of the rush | 12 to 80 | 13% | 88% |
| 24 servers, as the last fans come | 20 to 64 | 8% | 60% |
| 4 servers with 9,600 viewers | 45 | 8% | 17% |
| 4 servers with 10,700 viewers | 50 to 58 | 55% | 79% |
| 4 servers with 13,600 viewers, when misses became continuous | 55 to 71 | 74 to 87% | 100% |

The load hardly differs between these rows, and one server's overruns say little. The mean of the overruns separates them. Each server therefore reports its own share in its heartbeats, and every server takes the mean.
A pause of any length spoils only a step or two, where it would raise a mean of times.

In a small cluster, one swamped server is enough to raise that mean. So the rule also asks that no server has room. At first we used the room that servers offer, which counts a new view four times.
That refused a fan in the simulator when 2,000 were in, on four servers that went on to hold 7,300. Now views that are only just opening don't count.

## Which share

In the simulator, 30,000 fans came at 1,000 a second, with every third server at half speed. These are the stories of `stories/crowds.rs`, with lucks 0 to 8, and `MOST_OVERRUNS_PERCENT` changed.
Each cell has the mean number of fans let in, and the number of lucks that had a stale state from the first refusal on.

| share | 3 servers | 4 servers | 6 servers, with the stage |
| --- | --- | --- | --- |
| **25%** | 5,400; none | 9,100; none | 13,400; none |
| 33% | 6,000; 1 | 9,900; none | 14,400; none |
| 40% | 6,600; 4 | 10,500; none | 15,600; none |
| 50% | 7,300; 7 | 11,700; 3 | 16,900; 1 |
| 65% | 8,700; 9 | 13,300; 8 | 19,300; 2 |

A quarter is the only one that was always safe. It is also less than a third, so the slow third of an uneven cluster can reach it alone. The price is that some clusters refuse logins at about three quarters of what they could just hold.
Whatever the share, one luck on four servers and seven on six had 2 to 96 stale states seconds before the first refusal, while there was room. [Simulated overload](simulated-overload.md#what-is-left) has a likely cause.

## The result

`a_cluster_with_no_room_refuses_logins_and_keeps_its_promises_to_those_who_are_in` sends 15,000 fans to three simulated servers. Of lucks 0 to 31, all but one break no promise except by refusing. Luck 19 has five stale states as the rush begins.
The planted bug `a-full-cluster-takes-logins` shows that the test needs the rule. `simulate --overload 0 --count 300` misses deadlines in the same 11 seeds before and after.

These are runs of the first command, with 20,000 fans, on ten cores of a shared machine:

| what differs | seed | fans let in | other violations than `refused` |
| --- | --- | --- | --- |
| `--seconds 40` | 2844496421 | 9,664 | none |
| The same, at 4126433 | 2449627446 | 11,560 | none |
| `--seconds 36 --uneven --faults hiccups`, in which 18,000 come | 3493736321 | 7,947 | none |
| `--seconds 14 --fan-logins-per-s 2000` | 3077119980 | 8,370 | 75 `late`, 19 `leaked` and 108 `stale`, nearly all in the second in which refusals began |

The rush into 24 servers had no refusal in its timed part (seed 3429708904), and at most 8% of its steps overran. It had 347 misses, and had had 3,144 without the rule. The rule did not act in either run, so that difference is chance.
`churn --servers 6 --seconds 20 --server-load 60` had no refusal either, and 75 misses (seed 3580456234).

## A warning that made a full server late

The story of a full cluster began to miss deadlines once fronts warned their clients against spares after a step that was 25 ms late. We first suspected the thresholds of "full". A trace of each thread's turns showed two other causes.

- The warning is a message to every client. It took a front with 4,000 of them 42 ms, straight after its hiccup.
- A slow server whose front was 75% busy was still dealt new views, up to 88%. A rush counts four times against a server's room, so the fast servers, which had the rush, seemed as full as it was.

| the warning comes after | a member that is 20 over its target is | lucks of 0 to 13 that miss no deadline |
| --- | --- | --- |
| 25 ms | dealt to by its room | 4 |
| 25 ms | dealt to last | 8 |
| 50 ms | dealt to by its room | 12 |
| **50 ms** | **dealt to last** | **14** |

Warning after 75 ms did the same as after 50 on lucks 0 to 5. The trace also showed that a simulated server has up to 17 of its 40 views in one step of the tick, since the stagger's batch of 128 is not scaled by the simulator's weight.
A batch of 1 mended the last of those six lucks too. We left the model as it is, which is the harsher.

## An empty cluster that called itself full

On 32 cores with a load average of 170, a test's one server had a single viewer, and refused the second as `BUSY`. A step that is only woken late overruns too, and overruns also take a server's room, so both signs
can come from the machine alone. Refusing players then relieves nothing. So a cluster is not full while its views weigh less than 50 empty ones for each server, and its fronts are at most a quarter busy. Neither figure was tuned.
The count alone was wrong: the simulator's full cluster has about 35 views on a server, each as costly as a hundred, and refused nobody until it was far behind. A server that is far behind still refuses logins, however few it has.

## Memory in an over-full cluster

The bench's set-up logs everybody in before anything moves, when viewers are cheap. So the rule does not keep `concert --servers 8` from being overloaded, and that run's memory had risen from 4.2 to 6.2 GB since the views had their own thread.
We read the servers' resident memory every five seconds, in `concert --servers 8` on ten cores:

| flags | seed | violations | the peak in set-up, MiB | in the timed part, MiB |
| --- | --- | --- | --- | --- |
| `--slow-time 3 --seconds 15 --serve-arg=--threads=8` | 754323845 | none | 5,300 | 4,100 to 4,300 |
| The same for 8 s, with `MIMALLOC_PURGE_DELAY=0` | 142004882 | none | 4,600 | 3,400 to 3,500 |
| `--slow-time 3 --seconds 8 --serve-arg=--threads=2` | 2068314880 | 2 | 6,200 | 3,000 to 3,300 |
| `--slow-time 2 --seconds 40 --serve-arg=--threads=8`, which was overloaded throughout | 301318021 | 12.5 million, and the run was invalid | 4,900 | 4,700 to 5,100 |

Memory levels off under overload, about a sixth higher than without it. The bench, which reads it more often, saw a peak of 5.9 GB in that run. Some 0.7 GB is freed memory that the allocator keeps, and six more threads in each pool take about 1 GB.
We did not take a profile of the heap, nor run the old design beside it, so the rise itself is not fully explained.

## What is left

- The two older reasons to refuse a login remain, since both are about one server: its line of new views is too long, or it is far behind. The second is also what refuses logins before writers are pushed back.
- A full cluster lets a few more players in whenever the overruns dip. With `concert --servers 2 --seconds 5 --slow-time 2 --serve-arg=--threads=2` (seed 3243432805), thousands of players kept trying during the set-up.
  The cluster was full at about 23,500 viewers who stood still, and had let in all 24,688 a minute later. We have not run a full cluster for longer than that.
- Only logins are refused. A cluster is still overloaded if those who are in become more work, as when they teleport into one crowd, or all log in before anything moves.
- Only the front and the views are measured. A region whose owner's host is full, while other servers have room, does not make the cluster full.
