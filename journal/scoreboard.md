# The scoreboard, and a bench that can be believed

## The problem

b2a2ed5 served the concert far worse than 50ae1f8 on separate machines, and used a fifth more CPU for the city. We found out late, because no routine compared one version with the last.
docs/testing/benchmarks.md had grown to 670 lines of runs from many commits and machines, and a reader couldn't tell which figures still held. The bench had two faults of its own: most runs with
a fault plan were invalid, and slowed time hid a full thread, which was the concert's real trouble.

## The scoreboard

`scripts/scoreboard` runs twelve fixed rows and writes the page. The old page is now [past-runs.md](past-runs.md), whole. These choices were argued, and no rival was built.

- **The page is its own record.** The script reads the last results from the page, so there is no second file to fall out of step with it.
- **`--against` swaps only the servers.** Both sides get this tree's bots, faults and checker, so a stricter checker can't make a row look worse. The old servers must work with this tree's directory.
- **One run proves little**, so a single run calls a row worse only if it was clean and no longer is. Figures are compared only in three pairs on the same seeds.

A trial of eleven rows took 17 minutes on an EPYC of 32 cores, and `uneven` took 6.5 of those. In that trial the machine's cores waited 206 s for their host, and four rows were invalid: `hiccups`, `attackers`, `fleet` and `concert`.
On a quieter machine, shorter runs of `hiccups` and `attackers` were valid, and `concert` was valid in one run of two. After workers were given fewer viewers, `attackers`, `fleet` and `concert` were valid, on a machine that waited 87 s
for its host in four minutes, and `hiccups` was not. So an invalid row may say more about the machine than about the bots.

## Bots that keep up

Of eight runs of `city --side 4 --servers 6 --links internet --seconds 45`, each with another plan and on 8 cores of its own, six were invalid. We logged every turn of a worker that took over 70 ms, with
its CPU time and its time on the run queue. The longest turns of every run were those of workers that play ordinary viewers, and they came just after a fault or its healing. They took up to 468 ms, of which 30 to 80% was CPU time.
There were two causes.

1. **A worker had too many viewers for a fault.** When a server fails, each of its viewers dials three others and lists its whole set. A worker did that for its 1,500 viewers on the thread that also read their frames.
   A profile showed no waste to remove: half of the time was the kernel's, and no function had over 5%.
2. **A round of reading took at most 1,024 sockets.** Once a worker was busy, more than that were ready in every round. No round then emptied them all, so the sessions' timers didn't run, and the
   bound on how long a message had waited kept growing. Turns of at most 432 ms were reported as a wait of 1,287.

| option | verdict |
| --- | --- |
| Take every ready socket in a round, and give a run with faults one worker for each 400 viewers | **Chosen.** |
| Read frames first, and let new connections wait | Not built. The wait would be just as real, and the test of validity would no longer see it. |
| Run the servers at a lower priority than the bots | Not built. It would make the servers late in order to keep the bots on time. |

With both changes, **twenty runs in a row were valid**: three each of `kill`, `pause`, `partition`, `wipe`, `rollback` and `mixed`, and two of `blackout`, for 60 s on fresh seeds. They ran four at a time, each on 8 cores:

    taskset -c 0-7 meridian bench city --side 4 --servers 6 --links internet --faults PLAN

The worst worker was behind for 0.49% of the timed part, against the limit of 1%, which is unchanged. We didn't measure the two changes apart. Those twenty runs filled the machine, and their servers missed from 42 to 674,035 deadlines.
The extra workers don't seem to be the reason: two runs of `mixed --seed 77`, side by side on an otherwise idle machine, missed 10 with them and 20 with `--workers 6`.
With `--tls` a reconnection costs three handshakes. Four such runs on 8 cores each were all invalid before the changes, and we haven't repeated them.

Without faults, a worker now has 1,000 viewers where it had 2,000. In `city --servers 16 --tls --links 120` the busiest worker had used 74% of a core, and with about twice as many workers it used 43%.

**We guessed wrong** that the workers were waiting to write their history to the servers' disk. With `--record` on that disk, a run was as valid as without.

## Slowed time that slows the threads too

`--slow-time N` used to slow only the clocks, so each thread seemed N times as fast as it is. Now the preloaded library also makes each thread of a server sleep N − 1 times as long as it has worked. It sleeps before it reads a
clock, sends, or wakes another thread, and only once it has a millisecond of work to pay for, since each sleep leaves its caches cold. `--uneven` is the same mechanism, with twice the factor on every third server.

The aim was that a load which fits keeps each thread as busy as at full speed, within a fifth. These are single runs with `--seconds 10 --seed 7` on an EPYC. All were valid and had no violation.

| run | slowed | cores it had | fronts, % busy: mean, most | hosts: mean, most | disks: mean |
| --- | --- | --- | --- | --- | --- |
| `city --servers 16` | no | 32 | 38, 60 | 14, 17 | 3.9 |
| | 2 times | 16 | 41, 64 | 16, 19 | 3.8 |
| | 4 times | 8 | 38, 60 | 15, 17 | 3.2 |
| `concert --fans 10000 --servers 8` | no | 32 | 67, 77 | 20, 42 | 4.8 |
| | 3 times | 32 | 69, 78 | 19, 40 | 3.6 |
| `city --side 4 --servers 6` | no | 32 | 22, 38 | 8, 9 | 2.8 |
| | 4 times | 32 | 26, 45 | 12, 13 | 3.0 |

**They agree when the slowed run has a machine that it needs**, which is when slowed time is of use. Slowed four times on 8 cores, all 16 fronts of the city were within 19% of their shares at full speed. Slowed twice on 16 cores, 14 were within a fifth, and two were 22% and 67% busier.
**They don't agree on a machine that is nearly idle.** In the last pair the hosts were 42% busier. We suspect the cost of waking idle cores, but haven't shown it. In the concert the borrowed threads were less busy when slowed, at most 18% against 30%, and its disks a quarter less.
A slowed disk thread still waits less for its fsync than it would.

The row `uneven` now fails on one machine as the concert does on separate ones: a slow server's front was full, and states were 60 s old at p99.9. A server at half speed has a CPU for only half of each step. It takes that for a busy machine,
as it would beside a real neighbour.

## The checker's verdicts are the same

Two commits of this work touch the checker: 57cf201 adds the new figures, and a later one changes which change a miss is said to have waited for. We recorded five histories with b2a2ed5's bench, all at once so that
the machine was overloaded and they would be rich in misses. Then we ran `meridian check --json` on each, with each of those two commits and with its parent. **Every key of the parent's report was the same**, with its examples and its counts for each second.

| `meridian bench`, with seeds 26001 to 26005 | `late` | `leaked` | `stale` | `refused` |
| --- | --- | --- | --- | --- |
| `city --side 4 --servers 6 --links internet --faults mixed --seconds 30` | 35,134 | 38,156 | 2,212,016 | 475,218 |
| `churn --scale 0.05 --witnesses all --servers 6 --links internet --faults kill --seconds 30` | 14 | 16 | 294 | 0 |
| `fleet --scale 0.2 --servers 4 --tls --links internet --seconds 15` | 119,154 | 114,504 | 787,123 | 76,963 |
| `concert --scale 0.15 --servers 4 --links 120 --faults squeeze:0.25:5 --seconds 20` | 31,658 | 32,828 | 2,461,832 | 268,924 |
| `border --scale 0.3 --servers 4 --links 200 --faults pause --seconds 25` | 25,149 | 25,223 | 1,970,875 | 147,089 |

The counts are those of 57cf201 and its parent. Other commits have since changed how groups are judged, on purpose. The checker now finds `lost`, `wrong_state` and `flicker` in the two histories that have groups.
We take that for the old servers following the old rules, but haven't traced it. So expect `scripts/scoreboard fleet --against b2a2ed5` to show those for the old servers.

## Several machines

`scripts/cluster-bench` ran `city --side 3 --seconds 15 --links 120` on six machines of 2 cores: a checker, three servers, and two for bots. It brought back all three servers' metrics, traced misses from one machine to another, and left
no process or data behind. That shows only that the commands work. The run was invalid, with five workers on four cores.

## The row with hiccups, at f88160d

The second page marks this row as worse, with 92,596 `stale`. All but 35 of those fell in one second, and in the worst of them three servers' disks stalled together for 100 to 170 ms. All the servers share one disk here.
As a control, we ran the row's command with the first page's commit and with this one, in turn. The first pair has the page's own seed.

| seed | c20d459 | f88160d |
| --- | --- | --- |
| 3091742392 | 3 stale, 11.0 cores | 14 stale, 11.6 cores |
| 255922008 | 1 late and 265 stale, 12.3 cores | 22 stale, 10.8 cores |
| 102535372 | clean, 10.9 cores | clean, 11.5 cores |

So the two versions are alike, and the first page was lucky: each is clean in one run of three. For a player who is 120 ms away, the design has no slack for a hiccup. The page keeps the run that it had.

## The rows `internet` and `border`, at 8568ecb

The third page marks both as worse, since they had 3 and 8 misses where they had been clean. All of those were skewed: the viewer and the object stayed at the edge of sight, where the order of their changes decides.
As a control, we ran `scripts/scoreboard border internet --against f88160d`.

| row | seed | f88160d | 8568ecb |
| --- | --- | --- | --- |
| `internet` | 2405024152 | clean | 1 skewed, and 11,111 others |
| | 2673358449 | 1 skewed | clean |
| | 3407707603 | clean | clean |
| `border` | 4207875216 | 3 skewed | 2 skewed |
| | 1785934478 | 2 skewed | 2 skewed |
| | 2321632007 | 3 skewed | stopped by a time limit on the command |

So the older version has skewed misses too, and its clean page was lucky. The 11,111 all began in one second, in which the disk that the servers share took 130 ms over one write. A player who is 120 ms away has no slack for that.
The list of known failures grew from 97 lines to 102, as it was [renewed for the new balancer](test-changes.md#the-known-failures-after-the-new-balancer).

## A row for each goal

The twelve rows were runs, and most goals had none. Several goals share a run, one goal may need seven, and many are shares of the first release's figure. So goals and runs are now two lists.

- **The page is no longer its own record.** A share needs the old figure as a number, so results are kept as JSON, and the page is made from them.
- **A goal that no run can show still has a row**, which says why. One that is shown in part can be missed, and is never met.
- **Repeats stop at the first run that isn't clean**, since "three times in three" is lost by then.

The first release's column was filled on an otherwise idle EPYC of 32 cores, where the quick runs took 6.6 minutes. Nine small runs were made three at a time, on ten cores each. What the page doesn't show:

- **`hiccups` and `concert` were run twice**, the second time with cheaper bots, and the page has the second. Both first runs were invalid, with 1.6 and 8.2 million misses.
- **The edge index seemed to win its race**, in 0.39 and 0.33 of the point grid's time. But that processor has no AVX-512, and the grid's only vector code needs it. On a busy Xeon that has it, in a development build, the city's figure was 1.5.
  We dropped both results, and those runs now need AVX-512.
- **`concert-outfits` never finished its set-up**, and `arena` was still setting up after 55 s of its own clock, when we stopped it. Neither was traced. With 4,000 and 5,000 fans, both get through.
- **`peer_packets_per_s` is 5,078 on 64 servers**, where the count behind the goal of 1,200 was 2,400. The bench counts packets both in and out, from the kernel. The goal has not been adjusted.
