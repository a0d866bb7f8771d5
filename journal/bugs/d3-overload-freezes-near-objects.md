# D3. Overload freezes near objects for over 5 s

State: partly fixed. [Rounds](../rounds.md) and [stolen CPU](../stolen-cpu.md) have the latest rules and figures, and what is left. [A starved host](../starved-hosts.md) is now found out by its pacemaker.
[Another entry](../pursuits-in-an-overload.md) has the timeouts of work across regions. The rest of this page is from before them.

**How it shows.** With two very slow servers, near objects have paused for up to 59 s. With every server on an eighth of the CPU that it needs, they have paused for 27 s. The promise is 5 s.

Two slow servers now seldom stop a region for long, one very slow server gives its work away in time, and a squeeze of all servers no longer drives out the busiest. **A deep squeeze of all servers is no better than it was.**
These are 2,000 seeds that nothing was tuned on, from `simulate 9000000 --count 2000 --overload`. Neither run broke a promise that holds whatever fails.

| | 851f27f | with the fixes below, before 4f3bc324 |
| --- | --- | --- |
| seeds in which a near object paused for over 5 s | 93 | 93 |
| seeds that missed a deadline over 5 s after the trouble | 8 | 2 |
| the pause of near objects: median, 99th percentile and longest | 1.5, 9.9 and 18.4 s | 1.5, 10.2 and 18.4 s |
| the pause after one machine's fault: 99th percentile and longest | 4.5 and 5.6 s | 3.5 and 4.4 s |

## Two slow servers: much shorter, but not always within 5 s

**The cause.** A region with two slow servers among its three can't commit without one of them, and nothing moved a copy off a slow server. The slow servers were also sent more entries than they could save, so each of their turns took longer than the last.
And a slow leader read its followers' answers too late to trust any of them with the lead.

**The fix.**

- While most of a region's servers say that they are slow, each host puts a healthy server in the place of one, by the usual change of voters (`host/src/stand_ins.rs`). The copy goes back once the slow server has recovered.
- That move needs two commits with a slow voter's help. So for up to 10 s the region takes no other change, and the slow servers are sent no entries that commits can do without (`replication/src/replica/slow_voters.rs`).
- That relief ends as soon as a server keeps up again. At first a server never ended its own, and so kept its own regions from its mirror for all 10 s. The hostile seed 9321248 showed that.
- A slow leader hands over to any follower that has all that is committed, prefers one that isn't starved, and tries again at once if that fails. It begins without waiting for a heartbeat.
- An election that needs a slow server's vote is given six times as long, so that a candidate doesn't throw away votes that are on their way.
- A server that has just been found slow puts off its snapshots and the applying of other owners' entries for 10 s. For their first 10 s, the slow servers are sent no feeds and no commands.
- A server finds itself slow even if its peers are behind, provided that they get four times its CPU. A server that comes back from a silence overloaded, while the rest keep up, is given no views (`mesh/src/outlier.rs`, `mesh.rs`).

**The results.** The table is from before the last three of those rules. It has 16 simulated cities of four servers, two of which are throttled for 20 s. Each cell counts the cities whose near objects paused for over 5 s.

| share of its usual CPU | before | after |
| --- | --- | --- |
| 5% | 16, all for the whole 20 s | 14, of which 4 for the whole 20 s |
| 10% | 14 | 0 |
| 20% | 2 | 1 |
| 30% | 0, with one at just 5 s | 1 |

With all the rules, the three cities of the tests keep within 5 s at 5% too, and still don't at 3%.

On real processes, `bench churn --scale 0.15 --servers 5 --seconds 80 --faults two-slow --seed 15` had near objects up to 48 s behind, and pauses of up to 14 s. In one run with all the rules, on a busy machine, it was clean and paused for 2.2 s.
In [the check of promises](../check-of-promises.md), `two-slow` leaves each of two servers about a tenth of the CPU that it was using, for 60 s. Its longest pause in each of four runs was 2.4, 5.5, 7.4 and **60 s**.
Two of those runs also missed deadlines by up to 31 ms some 35 s after the end, which is when the slow servers take their work back. We didn't trace those misses.

**A region that didn't get away in the first 10 s might never do so.** That was the run of 60 s. We listed what each of a slow host's turns was spent on, in the simulator, and found three causes.

| the cause | the rule |
| --- | --- |
| When the 10 s ended, the slow servers were sent all that they had missed. At a thirtieth of their CPU that made one turn of 25 s, and the votes waited behind it. | The relief lasts for as long as any healthy server says in its heartbeats that it has a region which has yet to get away, up to a minute. |
| The leaders learn that two servers are slow only after some of their turns. The entries that were sent meanwhile made turns of 4 to 5 s. | A starved server that has just found itself slow drops the entries of regions that are committing without it. It takes them again once it has heard of no commit for two heartbeats. |
| When a slow leader gave up a handover, it proposed all that had gathered, and then had to save and apply that. | Such a leader begins its next attempt at once, and so proposes nothing in between. |

A lone slow server follows the last two only until it has handed its regions over. At first it dropped entries for all of 10 s, and in the seed `7300201 --overload` catching up then prolonged its rest.

The table has 40 cities of four to six servers, from the seed 50000 on, in which two servers are throttled for 25 s. The rules were chosen on other cities. Each cell has the count before these rules, and after.

| share of its usual CPU | paused for over 5 s | for over 10 s | for over 22.5 s | the mean pause, in seconds |
| --- | --- | --- | --- | --- |
| 2% | 40, 40 | 32, 29 | 23, 5 | 18.9, 14.3 |
| 3% | 35, 33 | 20, 11 | 9, 0 | 12.6, 8.5 |
| 5% | 16, 5 | 3, 0 | 1, 0 | 5.6, 4.1 |

**On real processes these rules showed neither gain nor harm.** We ran `meridian bench city --scale 0.1 --side 4 --servers 5 --seconds 45 --witnesses 30 --faults two-slow:SHARE:35` on four cores of a busy machine, once for each figure.
No run stayed stopped, with the rules or without, so the case that they are for didn't come up. None broke any other promise.

| share | seed | the longest pause before, in seconds | after |
| --- | --- | --- | --- |
| 0.05 | 1 | 4.5 | 3.0 |
| 0.05 | 2 | 5.2 | 6.8 |
| 0.025 | 3 | 5.4 | 7.9 |
| 0.025 | 4 | 5.1 | 2.0 |

These rules didn't help, and were left out: a longer wait for a candidate's votes, enrolling the new copy before the leader's first commit, choosing the successor that answered last, and more patience with a lone slow voter.
Relief for as long as a server is behind did no better than relief while a region is held up. Taking a server that keeps falling silent for a slow one helped a little, but would move copies on weak evidence.

**What is left.** A server finds itself slow only after three of its turns, which may be 6 s. Until the second has said so, its regions have no relief, and may change owner again and again.
And slow servers are now and then found slow once more as they take their work back.

**The others may have too little room while a slow server rests.** That is [an old cause](../overload-rules.md), and `217 --overload` showed it again. One of four servers that are 60% busy is slow for 3.6 s, and then rests for 30 s.
About 6 s after it is well, a server that had been helping hands three views back at once, to one that also has part of the resting server's work. That one is then overloaded for over a second, and states are up to 180 ms late.
Helpers now [stay while a server rests](../sudden-squeezes.md#two-kept-seeds-that-had-come-to-fail).

The handover and the move take about eight of a slow server's turns, and at a thirtieth of its CPU a turn takes seconds.
With only three failure domains, and no healthy server in either slow one, a copy has nowhere to go. And where the two healthy servers of four are overloaded by all that they take on, the extra copies make that a little worse, as the last row shows.

**The cost.** For those 10 s, or up to a minute while another region is held up, a region with one slow voter has only two copies that are up to date. A region that is held up takes no changes for that time, even if its new copy can't be made. If the healthy leader of two slow followers dies, they wait six times as long before they elect one of themselves.

## The busiest server took a general squeeze for its own slowness: fixed

**The cause.** When all servers lose half their CPU, those with little to do still keep up. The server with the crowd then found itself slow, though it was getting more CPU than any other. Its region, views and writers overloaded the others for the rest of the squeeze.

**The fix.** Heartbeats say whether a host is often woken late (`host/src/lateness.rs`). Such a peer counts as no better off, unless it gets more CPU than the server that is judging itself.

    meridian bench concert --fans 500 --side 2 --servers 4 --links 40 --seconds 44 --faults squeeze:0.5:30 --seed 31001

That paused near objects for 22.6 s in one run before the fix. Afterwards it paused for 2.3 and 3.2 s, and for 5.6 s with seed 31002. These were development builds on six cores of a busy machine, so they are rough.

**The cost.** If all machines are somewhat short of CPU, a slow one that still gets more than the rest keeps its work.

## All servers slow: open, after an attempt that was taken out again

We traced single changes through the simulator, and profiled squeezed servers. A near object's change waits in these places, and we built a rule for each.

| where it waits | why | the rule that we built |
| --- | --- | --- |
| In its writer's socket | An overloaded server reads each client once in five steps, so that moves merge, and steps take a second or more. | Read every client in every step, and have the gateway hold a move back only if the same object has just moved. |
| Behind other writers | Services that share a starved server stay there, though its backlog grows and the others have time. | At a load of 1,000, send a service to a server with under a third of that load. |
| Behind a long read | A late step reads three steps' worth of changes, and sends no frame meanwhile. | At a load of 1,000, read one step's worth. |
| For its viewer's turn | A tick is five steps, however long they are. | Count a slow step as several, so that a tick takes 2.5 s at most. Write no frames for a front that has yet to send the last ones. |
| For the CPU | Hosts go on making an entry and an fsync every 10 ms. | Let slots grow with the median load, to 160 ms. |
| For work to be moved | The busiest server takes itself for the only slow one, since the idle ones keep up. Its regions and writers then overload the next. | Have heartbeats say whether a host is woken late, and count such a peer as no better off. |
| For a slow server to say so | The healthy servers are behind with a first slow server's work, so a second doesn't stand out. | Count a peer with eight times the CPU as better off. |

**They helped on the seeds that we tuned them on, and not on new ones.** Each cell counts the seeds with `--overload` that fail. The builds with rules also had other, unrelated fixes.

| seeds | b494d73 | all the rules | all but the first and third |
| --- | --- | --- | --- |
| the 102 deepest squeezes among 2000 to 3999, used for tuning | 46 | about 40 | |
| 2,000 from 8000000 | 78 | 79 | |
| the first 1,195 of those | 41 | 46 | 50 |

Over the 2,000 the 99th percentile of the pause rose from 8.6 s to 11.0 s. None of them broke a promise that holds whatever fails.

On real processes we had four cores of a busy machine, so the concert was halved, and the bots were late in every run. Each figure is the longest pause in one run, in seconds. The runs on the right were made as the rules were added.

    meridian bench concert --scale 0.5 --fans 250 --side 2 --servers 4 --links 40 --seconds 32 --faults squeeze:SHARE:20 --seed 31001

| share | b494d73 | with most of the rules |
| --- | --- | --- |
| a half | 3.7, 5.5 | 2.1, 19.8, 2.2, 4.2, 9.1 |
| a quarter | 15.7, 12.0 | 8.5, 10.8 |

The rules also brought faults of their own. A pause of half a second passed for an overload, and made moves late afterwards, which took one more rule to mend. Seeds 16 and 30 began to fail. And in one run of the check of promises,
two slow servers stopped their regions for all of 60 s, where they had for 7 s before. Two other runs paused for 4.4 s and 5.8 s, and one without the rules for 10.2 s. So we don't know whether the rules caused that stop, and it may happen without them. So we took them all out. The last two have since come back by themselves, as described above.

Four more ideas made no pause shorter: a window of four or eight times as many changes for services, writing frames by the clock and more seldom, having a slow server's front and views step only once a second, and finding a server slow after two heartbeats.
Repeated batches are no cause either: with repeats turned off, 14 seeds paused for as long as before.

**A second attempt tried one rule at a time, and kept none of these.** The simulator's figures count the failures among 137 hard seeds, of which 37 fail with no rule.

| the rule | in the simulator | on real processes |
| --- | --- | --- |
| Send a service from a starved server to one with a half or a third of its load. | 37 | The halved concert at a quarter paused for 6.8, 10.7, 10.8 and 13.8 s, mostly with a form of the next rule too, against 11.4 and 24.6 s. The whole one at a half paused for 3.0 and 7.6 s, against 2.3 and 5.6 s. |
| While most servers are starved, stretch timeouts by the highest load and not the median. | 31 | No shorter. It would also lengthen an owner's lease on private layers, so we left it out. |
| Hold back an object's newest move while older ones are sent again, so that it goes on merging. | 37 | No shorter, in the check's `squeezed`. |
| Read each client more often, or more seldom, or five times as much at once. | 42 to 58, 38, 38 | |
| End every tick within 2.5 s. | 36 | |

**Seeds 12 and 30 once passed, and now pause for 5.5 and 5.2 s.** In both a server fails during a squeeze. In seed 12 the dead server's service goes to a server that has one already, whose steps then take half a second.
We didn't bisect either. Under the rules above, which hardly change the totals, seed 12 paused for anything from 4.2 to 11.0 s, and seed 30 mostly from 3.7 to 5.4 s. So their passing was probably luck.

## The causes that are left

**Reading the changes takes most of the CPU that is left.** A writer's changes come in one stream, and each needs its own answer. So a near object's change can't be reached without reading all before it, and there is nothing to shed.

- The front of a squeezed real server took about 1.2 µs for each change, in a development build. The concert has 231,000 a second, which is 0.28 cores. An eighth of the 1.9 cores that it used is 0.24. Its backlog must grow.
- A simulated server at 12% has 52 ms of CPU a second. Its 26,000 changes take 29, and heartbeats and fsyncs take 3. One commit of every moving object takes 21 ms, and one frame for every viewer 25 ms.
  With the other 20 ms a second it can do both once in 2.3 s. A change may wait for one round and then for the other, which is 4.6 s before any hop. A server with a fifth more changes than the mean needs 6.6 s.

On real processes, `bench city --side 4 --servers 4 --links internet --seconds 44 --seed 31001` paused for 1.6 s at a half, 2.6 s at a quarter and 14.9 s at an eighth, in one squeeze of 30 s each.
The machine was busy, and those runs missed deadlines before the squeeze as well as after it, so they say nothing of recovery.

**The services share one server.** In the concert they all dial the same one. At a quarter it can't read them as fast as they write, and near objects pause for 11 to 30 s.
In one such run its host also fell silent for so long that its regions changed owner again and again, since timeouts stretch only with the median load.

**An object crosses a border at every move.** Each crossing takes two commits, and at a ninth of the usual CPU a commit takes seconds. In the check's `squeezed`, near objects paused for up to 20 s, and the worst in each of two runs hung from an object that kept crossing.

**An attachment across regions takes five commits or more.** In one run each of the check's `pinch`, `squeeze` and `stutter` on 884e1b1f, on a very busy machine, the worst pauses were 14.6, 20.5 and 15.3 s. Each was of an object that was being attached, or whose child was.
Each ended only with the overload. A likely cause is that `EXCURSION_TIME` is 2 s by stamps and doesn't stretch, so a slower visit is made in vain again and again. That is read from the code, and no fix was tried: the log would have to carry the time allowed.

**Spares are dialled before any warning can leave.** At 12%, a simulated server has 15 ms of CPU in the 300 ms that clients wait, and one message to each takes 12. [D131](d131-overload-sends-clients-round.md) has a third attempt's rules and figures.

**A server fails during a squeeze.** Timeouts are then stretched up to eight times, so the failure may be noticed only after 5.6 s. Its clients all go to the first server that greets them, and each view that is opened again costs as much as 27 frames.

**Tests.** In `proof/simulator/src/simulation/stories/overload.rs`, five tests pass: two slow servers at a tenth, at a twentieth and at a fiftieth, one at a hundredth, and the seed 7300201. Three are expected to fail: two servers at 3%, all at an eighth, and a failure during a squeeze.
The elections, the relief and what a starved server leaves undone are tested in `replication/src/tests/slow_servers.rs`. `the_busiest_server_is_not_slow_while_its_idle_peers_are_kept_waiting_too` is in `mesh/src/outlier.rs`.

## Two servers at a twentieth, after the write path became cheaper

That story's first city now pauses for 6.7 s, and the others for 2.2 and 4.0. It also failed with spread followers (5.9 s) and with two slots (5.8 s). Its allowance is a twentieth of the CPU that was in use, so every saving makes it smaller.

The throttle begins at 7.05 s. One slow server hands over at 8.2. The other's host takes turns of about 2 s, and finds itself slow only at 10.84. Its peers begin to change the voters at 12.88, and have finished 0.4 s later.
It seems that the verdict is reached after a turn's input, and leaves only after that turn's work. Announcing it ahead of a long turn has not been tried.

The simulator also prices a follower's work by the byte of log. [Moves now take fewer bytes](../short-moves.md), so that price is too low, and should be measured again.

## A slow host put off its own verdict

With [fewer packets](../packets-by-kind.md), the first city at a twentieth paused for 6.4 s. Over twelve cities the mean was the same as before, and one was over 5 s either way. So we traced each turn of the slow owner.

A verdict takes three heartbeats, and so three turns. In each turn the host proposed all that had gathered during the last, so its entries were of 2, 4 and 9 kB, and its turns took 0.35, 0.6 and 1.4 s.
It was found slow with the largest still to be written and applied. Now a host proposes nothing from the first heartbeat at which it stands out. If it recovers, that has cost its regions up to 200 ms.

| twelve cities with two servers at a twentieth | mean pause | longest |
| --- | --- | --- |
| before the packets were cut | 3.6 s | 5.3 s |
| after | 3.5 s | 6.4 s |
| and no entries while a verdict is awaited | 2.9 s | 4.2 s |

Two narrower rules changed little or nothing: only if the host's own load is high, and only if it counts as starved. Its long turns alternate with short ones, and the meter of load takes the lesser of any two in a row. That meter still misses such a host.

At first the rule also held back a host whose *disk* stood out, though its followers commit without that disk, and its heartbeats are on time. A disk near the threshold stood out again and again, and each time its regions stopped for 100 or 200 ms.
`111016442 --links internet` and `9231143 --hostile` showed that. Now only a host that waits for its CPU holds back. With a disk of 100 to 400 ms, deadlines were missed until 600 ms into the fault, and now none is (`an_owner_goes_on_committing_while_its_disk_awaits_the_verdict`).

## An election among three slow servers

At c6b4a079, `5400052324 --hostile` left a region without an owner until 5.1 s after all faults had ended. Three servers had just been found slow for their disks, and the region had lost its majority in a split.
Slow servers wait six times as long before they elect one of themselves, which is up to 5.4 s. But a server counts as slow for 30 s after it has recovered, so one second of slow disks was enough.
`5400020546 --hostile --links internet` at 742f02e5, and the fresh seed `5400300361 --hostile`, had the same cause. It was the commonest cause of a failing seed without `--overload`.

Now a voter whose heartbeats say that it keeps up counts as quick. 7ef4e741 has that rule behind the switch `elect`. On the commits where the first two seeds failed, it mends both by itself.
Its switch `propose` also lets such a region take changes while its voters are being replaced. That mended neither, and was left out.

In 5400020546 the slow server that won then offered the lead to a voter that had died, and lost 0.5 s each time. A new leader counts every voter as present. It now offers the lead only to one that has acknowledged an entry.
Both rules have tests in `replication/src/tests/slow_servers.rs`.
