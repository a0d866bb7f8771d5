# A check of every promise

[The list of promises](verdicts.md) was checked from outside, four times, apart from the work on the code. Only the third check read any of the servers' source.
Every server and the directory ran as a process of its own. Outside clients, written from the documents, recorded what they sent and got.
The first check went from d486b28 to d16b4db, whose servers are those of b494d73. The second went on from there to 851f27f, the third to a665a9d, and the fourth from b03d9c58 to 48079355. Every run is listed, also those that failed or were invalid.

## What the fourth check found

No run lost data, gave a wrong answer or sent a wrong state. The reports that said so were [the checker's errors](#errors-of-the-fourth-checker). These promises are still broken:

- **A vehicle stands still behind a refusal** (P46, D20). It can't be deleted or change layer while its cargo is in doubt in a stopped region (W3). That refusal came up to 7.7 s after the fault, and the vehicle's later moves waited for it, once for 5.8 s. This was not a known issue before.
- **A crash just after a disk has begun to crawl** stops the regions that the two servers share (P7, H22). They stood still for all 15 s that the second server was dead.
- **Near objects pause for over 5 s in an overload** (P8, D3): for 18 s with a fifth of a core, and for 9.5 s when every disk took 600 ms over a write.
- **Distant players were up to 33 ms late, about 7 s after a one-way partition had healed** (P44). One seed of `one-way-120ms` did that at the same moment in two runs, of which the second was on a quiet machine. The four cores that servers and clients shared were full just then. We didn't find the cause, and can't say whether separate machines would have these misses.
- **A pair at the edge of sight stays wrong** if the viewer is 220 ms away (P38, D5), and **regions wait for a server that never returns from a power cut** (P7).

These were broken during the check, and no longer are:

- **Objects whose home was stopped were slow to find** (P46, D14, H27). In a world of 144 regions a first change took 2.1 s, and reads of running objects took 7 s or were refused. The probe now gets each answer in about 60 ms, with 400 regions too.
- **A crash long after a disk had begun to crawl** stopped regions for 15 s (P7, H22). A disk that took only 300 ms made them 10 s late.
- **A parent stood still for up to 13 s** for five viewers that held it for a child in a stopped region (P33, P46, D18). The check found this bug. Its seed showed it in only one of three runs before the fix, so only the fix's own test shows that it works.

Two of the third check's findings now have explanations.

- **The misses 5 s into a split** came again with the same seed. An object shrank just after the cut, and its home was stopping. Views that had just changed server looked for it only after about 4.5 s, and the search of D14 then took them past the 5 s. They now drop it 4.65 to 4.75 s after the cut, which leaves little to spare.
- **The pause of 3.1 s in a one-way partition** (P45) was most likely the checker's error. The same seed gave 3.3 s, for a player who had logged in just before the fault. The checker had timed that set from 1.8 s before the session began, and the true pause was 1.5 s. The third check's record is gone, so we can't prove that its pause was the same.

**The timing of most runs is doubtful.** The machine was a virtual one and very busy, and its host took up to half of our cores for most of a second, every few seconds. Both of our clusters then missed deadlines at the same moments. The verdicts on deadlines rest on the last runs, when the machine was quiet.

**Not checked:** a whole concert, a world of full size, crowds with helpers, a full cluster, a real power cut, a real disk's delays, and real networks. The earlier checks' probes were lost, and we wrote only some of them again. [The list](verdicts.md) names the older commit wherever a verdict still rests on one.

### Errors of the fourth checker

The check began from the checker as it was before the second check, so some old errors came back. Each was shown from a saved record. Unless we say otherwise, the checker was then corrected, and the same record had no such report.

- **A `lost` in `storm-dense`** was the second check's error again. That run's record wasn't saved, so we made another from its seed. The crate's parent is deleted at 59.1 s, and again at 69.9 s. With the attachment's answer delayed in that record, the old rule gives the same report for the same version.
- **A version that either of two deletions could have made** was blamed on the wrong one, twice more. In `corrupt`, the crate had emitted from its earlier version after the first deletion. In `disks`, a viewer had been sent the version before the second deletion was submitted. That gave twelve reports, of three kinds.
- **A `wrong_answer` in `storm-crawl`** was a true `UNKNOWN_PARENT`. The parent's creation had been refused.
- **A `leaked` of 47 s in the same run** was of a vanished player's avatar. The checker guessed that it had expired, but reads show it alive and in sight. We left that rule as it was.
- **Six `wrong_event`** were of riders who heard their own vehicle or a fellow rider, in a backlog. The checker went by when they had submitted their boarding or dismount, and not by the versions that the event could have met. The corrected rule still reports one, of a rider on a vehicle's deck, which we traced. A seventh was in range by 0.6 mm, which the checker rounds away, and we left that too.
- **The fuzzer reported bad frames**, since it asks for long messages in parts and can't join them. Each bad frame that we printed was such a part, and four runs without that feature had none.

## What the third check found

No run under load lost data, gave a wrong answer or sent a wrong state. The servers changed a little from build to build while the last runs went on, so [the list](verdicts.md) says which build each verdict rests on. These promises were still broken:

- **Near objects pause for over 5 s in an overload** (P8, D3). They paused for up to 15 s when five servers had a fifth of a core between them. With two thirds of a core, and with two slow servers, they now kept the promise, in one run each.
- **A stopped region holds up some of the healthy world** (P46). A change to an object whose home is stopped took up to 0.9 s to show (D14), and at 851f27f once 2.4 s. A vehicle or an avatar can't be deleted or change layer while its cargo is in doubt there, which is the price of the fix for W3. Three of the five runs of `split` had such refusals, and one of those was on the last commit.
- **A pair at the edge of sight stays wrong** for over 3 s, if the viewer is 220 ms away or more (P38, D5).
- **A one-way partition paused a distant player's set for 3.1 s** (P45), in two runs at 851f27f. The goal is 3 s. The same seed later gave 2.1 s, but no fix was aimed at it.
- **After a power cut, regions wait for a server that never returns** (P7), which [can't be fixed](bugs/power-cut-waits-for-all.md).

Three runs had misses of up to 283 ms just as two servers returned, and filled the four cores that all shared. We can't say whether separate machines would have them. One run had misses of up to 392 ms, 5 s into a split, that we didn't explain.

These were broken during the check, and no longer are:

- **A restored site lost acknowledged objects** (P1), when it met a later server (L19) or its disks were from different moments (L20). At f6990bd a folder from a test of a backup still did so, if recovery had been forced there (L22). Servers now halt in each case, and the documents' steps kept all of the side that was chosen.
- **A viewer kept a deleted vehicle** while its cargo was in doubt in a stopped region (P6, P9, W3). The deletion is now refused. The probe was changed to look at that answer, and still fails if the vehicle is held after an accepted deletion.
- **A rider was 319 ms late** in a van that jumped every 20 ms (P34, D10), and **a subscriber held a parent with no child** for a frame (P87, D13).
- **`salvage` needed the directory** just when the steps for choosing a side had emptied it (P119, H26).
- **A server kept four regions through all of its orderly stop** (P98, D16), in one run of `planned`. The second check had met this in `planned-80ms` at cdd2722, and put it down to busy cores. The seed has also passed without the fix, so only the fix's own test shows that it works.

The checker has one error that we left in it. It dates every change from its submission. So if a crate is hung on a vehicle in the instant before the vehicle's deletion commits, it takes the vehicle's one frame in a set for `leaked`.
Two runs had such reports. We traced one of each in the saved record, and the vehicle was gone within 140 ms of the deletion's submission.

The third check read a little of the servers' code, to find the cause of D16 and the wording of the status.
The probes "overload" and "shedding", one slow server, and a crowd with helpers were not repeated after the last fixes, though some of those changed how slow servers are handled. Nothing here checks a whole concert, a world of full size in motion, a real power cut, a real disk's delays or real networks.

## What the first two checks found

These promises were broken in the second check. No valid run under load lost data, gave a wrong answer or sent a wrong state.

- **A restored site lost acknowledged objects** (P1, L19). The case that first showed the bug was run again at 851f27f, and 26 of 100 were gone.
- **A stopped region holds up the parent of cargo that is sent to it** (P46). At 851f27f a healthy vehicle waited 3.0 s, which began over 5 s into a split (H9). A viewer that holds the cargo keeps that parent even once it is deleted (P6, P9, P10, W3).
  At 4de8b2a five viewers that held an avatar only as such a parent saw it stand still for 44 s.
- **Near objects pause for over 5 s in an overload** (P8, D3). They paused for up to 20 s when all servers had a fifth of the CPU that they need, and for 11 to 13 s with three quarters.
  With two slow servers, the longest pause of a set was 4 to 10 s in six runs, and the whole minute in a seventh. That one and three of the six had rules for overload that were taken out again by 851f27f.
- **A distant player's change is now and then a little late** (P5, P33, P37, P66, D1, D2). With a round trip of 120 ms, two boardings and one move of a rider took 251 to 266 ms to show. No such run since 14401ae has had a miss on quiet cores, but D2 is open.
- **A one-way partition paused a distant player for 3.1 s** (P45), where the goal is 3 s.

One slow server also made viewers up to 590 ms late in both runs of `starved`, about 8 s after it slowed. The cores were full just then, so we can't say whose fault that was.

These were broken, and no longer are:

- **A vehicle froze for as long as the region that its cargo was sent to was stopped** (H9), in two of three runs before 14401ae. It now waits 3 s.
- **A subscriber got events without their state** (W9), in most runs before 44cbe3b, and in none since.
- **A viewer that reconnected was told late of what had gone** (D4), by up to 212 ms. Most were objects that had changed layer, or that the viewer had just lost the right to see, or had teleported away from. No run since 44cbe3b has had that.
- **An overloaded server didn't tell a writer that it was pushed back** (D11), in the first check. Eight writers had 200,000 changes waiting for 20 s. The same probe passes at 76bd957 and 851f27f.
- **A borrowed floor was accepted**, at d486b28. A player could claim to hold what only another had been sent. Nothing hidden came of it. It is refused from b1226ae on.
- **A replaced server that woke froze 16 of 160 viewers for 3 s**, at cf6bba0. No later run of `woken` has had a miss, and one had the same seed.
- **A fix for W9 sent events to viewers that were out of range**, from b1226ae to bb7ab28. That part of the fix was undone.

### Errors of the checker

Each of these was shown from a saved record, and the checker was then corrected.

- **The `lost` of `storm-dense`, seed 7076**, was no loss. A seed repeats the moves, so a new record of it has the same crate. Its parent is deleted and created again at 51.2 s, and once more at 52.9 s.
  The first deletion detaches the crate, which takes a version that nobody asked for. If the attachment's answer is held up past that deletion, as a storm can do, the checker had two deletions to choose from, and chose the second.
  With that one answer delayed in the record, the old rule gives the same report, down to the crate's place. The corrected rule, which excludes a deletion that came after the crate's next acknowledgement, gives none.
- **Two more reports of `lost`** came from a developer's runs of `crushed`, seed 28708, on an unmerged branch. A record of that seed has an attachment, a plain deletion of the parent and a deletion with children, all waiting in one backlog.
  The crate was then seen alive and loose, at the place that the plain deletion gives. The checker had blamed that version on the other deletion.
- **Riders who missed an event as their vehicle changed layer** had no right to it. The run `shy` provoked seven such misses, and in each the rider had just lost the layer that the event was emitted on. The protocol then forbids the event.
- **A version that nobody saw**, and that either of two deletions could have made, was timed from the first. That made viewers look stale in `planned-80ms` and `disks-120ms`. The second's record shows that the later deletion made it.
- **A rider's events in a fault** were judged by when its dismount was submitted, and not by the versions that the event could have met.
- **The new rule for crowds** took an object that two writers pull to and fro for one that is always near, and an event's range was rounded a millimetre too strictly.

Several bursts of misses came while the clients were late themselves. Their garbage collector takes all four cores, so from the first `disks-120ms` on it runs only when memory is short, and each run notes when its cores were full.

### What was not checked

Nothing here checks a whole concert, a world of full size, a real power cut, a real disk's delays or real networks.

## The runs under load

Most runs have five servers, 100 to 240 players and 1,200 to 3,000 objects, and use every feature unless the name says `loose`. Every viewer and object is judged at every moment.
The program was a release build at d486b28, and an optimised build with debug assertions after it. Servers and clients shared four cores of a busy machine, in the first check often with a light probe beside them.
The disks were in memory, so an fsync cost nothing. A seed repeats the moves, and not the timing.

| run | faults |
| --- | --- |
| `calm`, `reconnects` | There are none. In the second, clients hang up every 15 s or so. A name that ends in `80ms` or `120ms` gives the players that round trip. |
| `processes`, `partitions`, `sever` | Servers are killed and paused, or cut off fully, one way, partly and by turns. |
| `disks`, `lost-empty`, `lost-old`, `blackouts`, `power-cut` | A server returns with an empty or old disk: at once, after it was declared lost, or after all were killed. In the last it stays away, so [the wait for it](../docs/concepts/limits.md) always counts as `stopped`. |
| `two-down`, `split` | Two servers are dead, paused or split off, so that some regions stop. |
| `directory`, `planned` | The directory is dead or emptied. Servers are drained and restarted, and the world is exported. |
| `squeezed`, `starved`, `two-slow` | All servers, one or two are short of CPU. |
| `corrupt` | There are none. The record is then spoiled in many ways, to show that the checker can fail. |
| `storm` | Kills, pauses and cuts overlap, with no time to recover. |
| `growth`, `tempest`, `etcd` | The world grows from one server. That server and the directory then go back to their first folders, one fault at a time or in a storm. The last has etcd, and pauses it. |
| `racks` | Five servers are in three domains, and a domain dies during a drain. |
| `woken` | Hung servers are replaced, and then wake. A server and the directory go back to before a drain. |
| `recoveries` | There are four safe recoveries in a row, with the directory emptied or put back, and the missing server returning. |
| `orderly` | A server is restarted while another is dead. All are stopped, and start without the directory. |
| `two-slow-20s` | Two servers are short of CPU for 20 s, where `two-slow` has a minute. |
| `crushed` | All servers run for a twenty-fifth of the time, and then have a fifth of the CPU that they need. |
| `shy` | There are none. Every vehicle changes layer and emits several times a second. |
| `giants` | Thirty servers mirror twelve objects of 500 m, which cross a border nine times a second. Servers are killed and paused. |
| `crowd` | 2,000 to 2,500 moving objects and 80 fans share a square of 60 m. `crowd-faults` adds a kill, a pause, a drain and a restart, and `crowd-big` has 500 fans. |
| `crowd-helpers`, `crowd-full` | 20 to 40 fans are judged while thousands more log in, until helpers are named, or until a single server refuses logins. |
| `slow-one`, `slow-alone`, `slow-duty`, `slow-first` | One server has a few percent of a core, three times or once. It shares that core with busy loops, or is paused for 96 ms in every 100. |
| `slow-mixed`, `split-mixed` | A server is slow while another is killed or drained. A split comes during a drain, or as the directory is emptied. |
| `one-way-120ms` | A server can't hear, or can't be heard, twice each. Then one is killed, and one paused. |
| `wide` | The world has 1,024 regions. A server is killed, one is emptied, and then all are killed. |
| `crowd-full-reconnects` | As `crowd-full`, while the judged fans hang up and connect again. |
| `splits`, `two-down-wide` | There are three splits of 14 s, or two servers are dead and then paused in a world of 144 regions. A new service connects every second, and makes changes that name no place. A stopped home excuses only ids that are created. `slow_read` is a read of a running object that is refused, or takes over 2 s. |
| `crawl`, `crawl-soon`, `storm-crawl` | One disk takes 1.5 s over each fsync. Another server is killed after 40 s or after 1 s, or there is a storm. |
| `slow-disks` | One disk takes 300 ms, and another server is killed. Then all disks take 600 ms, and then one hangs. |
| `upgrade` | The world is written by b03d9c58 and upgraded. Then one disk is put back, one is emptied, and a server is drained. |
| `audit-all`, `audit-old`, `audit-recoveries`, `audit-disks`, `audit-crowd` | These are [the project's own audit](../docs/testing/audit.md): each of its usual faults; growth, old folders and failure domains; forced recoveries; damaged logs; and a crowd of 1,500 objects. |
| `attackers` | This is the project's own bench, with 34 hostile players. The fourth check's `giants` is the bench's too. |
| `long-stop`, `long-split` | These are the project's own `bench churn --scale 0.15 --servers 5 --seconds 60`, with two servers dead or split off for 45 s. The bench can't tell where every object was, so it counts some thousands of changes as `refused`. We sorted all of those [as was done for H9](bugs/h9-bus-frozen-by-stopped-region.md), by the same rules, which were written with that fix. |

The findings are named as in [guarantees.md](../docs/concepts/guarantees.md). Besides those, `early_event` is an event that reached a subscriber without its state, `lingered` is an avatar or control that ended late,
`paused` is a near object that stood still for over 5 s in an overload, `crashed` is a server that exited unasked, and `unrecovered` is a cluster that didn't become whole, or a command that failed.

### The fourth check

All builds were release builds, and two runs at a time had four cores each. A *miss* is a `late`, `leaked`, `stale`, `late_event` or `missed_event`. Misses with a † are of **doubtful timing**: the machine was busy, and nearly all came while our cores were full or taken by its host. We traced few of those.
In `long-split` and `long-stop` the bench counts thousands of changes as `refused`, as it did before. This time we didn't sort them.

| commit | run | seed | million changes | findings |
| --- | --- | --- | --- | --- |
| b03d9c58 | `storm` | 4008282227 | 2.0 | 15,637 misses† |
| b03d9c58 | `storm-dense` | 453113286 | 1.3 | 1 `lost`, 8,670 misses†. The `lost` was the checker's error |
| b03d9c58 | `storm-lose` | 3148722186 | 1.8 | 16,560 misses† |
| b03d9c58 | `starved` | 3476695982 | 2.8 | 7 `paused`, 95,386 misses†. Near objects paused for up to 6.6 s (D3) |
| b03d9c58 | `long-split` | 7102 | | no verdict, twice. **Invalid:** we asked for too short a run |
| b03d9c58 | `splits` | 3172927757 | 1.4 | 32,267 misses†. Eight of those, of up to 383 ms, were D14 |
| b03d9c58 | `storm-dense` | 453113286 | 1.3 | 12,377 misses† |
| b03d9c58 | `two-down-wide` | 1820168582 | 1.7 | 6 `refused`, 43 `slow_read`, 12,936 misses†. First changes took up to 2.1 s, and reads of running objects up to 7 s or were refused (D14, H27) |
| b03d9c58 | `crawl` | 4147202327 | 1.7 | Misses and late answers of every kind. Sets stood still for all 15 s that the second server was dead (H22) |
| b03d9c58 | `one-way-120ms` | 17673 | 2.6 | 339,375 misses†. The longest pause was 2.4 s |
| b03d9c58 | `slow-disks` | 2586841063 | 3.0 | Misses and late answers of every kind, with sets up to 10 s behind beside the slow disk (H22). Near objects paused for up to 6.2 s when all disks were slow (D3) |
| b03d9c58 | `storm-crawl` | 3088059861 | 1.8 | 1 `wrong_answer`, 1,945 misses†. The `wrong_answer`, and one `leaked` of 47 s, were the checker's errors |
| b03d9c58 | `planned` | 3318275848 | 1.4 | 21,242 misses† |
| b03d9c58 | `two-down` | 25029762 | 1.7 | 2 `refused`, 23,091 misses†. A vehicle's deletion was refused (W3) |
| b03d9c58 | `disks` | 3738387604 | 1.8 | 13,774 misses† |
| b03d9c58 | `blackouts` | 1886329979 | 1.3 | 38,175 misses† |
| b03d9c58 | `partitions` | 521329890 | 2.7 | 144,937 misses† |
| b03d9c58 | `processes` | 1289950131 | 2.5 | 22,082 misses† |
| b03d9c58 | `etcd` | 745104415 | 1.2 | 490 misses† |
| b03d9c58 | `upgrade` | 1958976431 | 1.1 | 1 miss† |
| b03d9c58 | `audit-old` | 3064256571 | 0.7 | none. Deadlines were not judged |
| b03d9c58 | `audit-recoveries` | 4043326876 | 0.6 | none. Deadlines were not judged |
| b03d9c58 | `audit-disks` | 3173232609 | 0.4 | none. Deadlines were not judged |
| b03d9c58 | `long-split` | 7102 | 1.5 | 4,419 `refused`, 1,524 misses†. Some came 5 s into the split (D14) |
| b03d9c58 | `corrupt` | 2195110703 | 0.5 | 12,048 misses†. One `stale` of 3.4 s was the checker's error. 38 of 38 corruptions were caught |
| b03d9c58 | `squeezed` | 3488405343 | 1.7 | 799 `paused`, 137 misses†. Near objects paused for up to 18 s (D3) |
| b03d9c58 | `split` | 1231224291 | 1.6 | 286 misses† |
| b03d9c58 | `two-slow` | 1547145904 | 2.8 | 41 `paused`, 1,784 misses†. Near objects paused for up to 5.6 s (D3) |
| b03d9c58 | `lost-old` | 1622149429 | 2.0 | 263 misses† |
| b03d9c58 | `lost-empty` | 69869520 | 1.9 | 393 misses† |
| b03d9c58 | `directory` | 118683911 | 1.5 | 4 misses† |
| b03d9c58 | `power-cut` | 2790901880 | 1.6 | 1 `stopped`. This can't be fixed |
| b03d9c58 | `calm` | 2332394109 | 1.2 | 9 misses† |
| b03d9c58 | `calm-120ms` | 3736299405 | 1.1 | 609 misses† |
| b03d9c58 | `reconnects` | 3179568114 | 1.0 | 195 misses† |
| b03d9c58 | `planned-80ms` | 891191767 | 1.4 | 564 misses† |
| b03d9c58 | `audit-crowd` | 1853775595 | 1.1 | none |
| b03d9c58 | `attackers` | 2769826679 | 0.4 | 60 misses†. 59 were of one object, took up to 316 ms, and were not traced. No attack succeeded |
| b03d9c58 | `giants` | 3029939446 | 0.2 | 10,397 misses† |
| b03d9c58 | `two-down-long` | 3491306377 | 1.6 | 1,285 misses† |
| b03d9c58 | `storm-dense` | 3595213879 | 1.3 | 57 misses† |
| b03d9c58 | `attackers` | 2769826679 | 0.4 | 1 miss†. No attack succeeded |
| b03d9c58 | `long-split` | 7102 | 1.5 | 4,052 `refused`, 58 misses†. Some came 5 s into the split (D14) |
| b03d9c58 | `long-split` | 7102 | 1.5 | 4,418 `refused` |
| 4a65266e | `long-split` | 7102 | | no verdict. **Invalid:** its folder was in use |
| 4a65266e | `two-down-wide` | 2717727181 | 1.2 | none |
| 4a65266e | `long-split` | 7102 | 1.5 | 4,441 `refused` |
| 4a65266e | `splits` | 2899913373 | 1.4 | 6 `stale`, 5 `refused`. Two parents stood still for up to 13 s (D18), and two deletions were refused (W3) |
| 4a65266e | `crawl` | 3924082596 | 1.8 | none |
| 4a65266e | `long-split` | 7102 | 1.5 | 4,413 `refused` |
| 4a65266e | `slow-disks` | 1183045111 | 2.5 | 8 `paused`. Near objects paused for up to 7.0 s when all disks were slow (D3) |
| 4a65266e | `storm-dense` | 2509206784 | 1.3 | none |
| 4a65266e | `long-split` | 7102 | 1.5 | 4,440 `refused` |
| 4a65266e | `storm-crawl` | 3028911036 | 1.7 | none |
| 4a65266e | `upgrade` | 2653537920 | 1.1 | none |
| 4a65266e | `long-stop` | 26 | 1.5 | 5,489 `refused` |
| 4a65266e | `audit-recoveries` | 719658877 | 0.6 | none |
| 4a65266e | `audit-old` | 1393886476 | 0.7 | none |
| 4a65266e | `planned` | 1863553321 | 1.5 | 1,746 misses† |
| 4a65266e | `storm` | 1114542142 | 2.1 | 1 miss† |
| 4a65266e | `crawl-soon` | 2573114157 | 1.1 | Misses and late answers of every kind. Sets stood still for all 15 s that the second server was dead (H22) |
| 4a65266e | `splits` | 2899913373 | 1.4 | 5 `refused`. Two deletions were refused (W3) |
| 4a65266e | `splits` | 1658374064 | 1.4 | 1 `late`, 2 `stale`, 6 `refused`. A vehicle stood still for 2.0 s (D20) |
| 4a65266e | `one-way-120ms` | 17673 | 2.6 | 269 misses†. Most came at the same moment as in the last run of this seed. The longest pause was 2.3 s |
| 4a65266e | `splits` | 1259829662 | 1.4 | 11 `late`, 7 `leaked`, 3 `stale`, 31 `refused`. A vehicle stood still for 4.7 s (D20) |
| 4a65266e | `audit-all` | 3724752024 | 2.9 | none |
| 4a65266e | `two-down` | 2198874463 | 1.8 | 2 `refused`. A vehicle's change was refused, as in W3. We didn't trace it |
| 4a65266e | `squeezed` | 2268679528 | 1.7 | 1 `wrong_event`, 1,166 `paused`. The `wrong_event` was the checker's error. Near objects paused for up to 20 s (D3) |
| 4a65266e | `splits` | 3314747725 | 1.4 | 25,896 misses† |
| 4a65266e | `two-slow` | 1218718319 | 2.7 | 233 misses† |
| 4a65266e | `disks` | 2223014730 | 1.7 | 3 `wrong_state`, 5 `wrong_answer`, 4 `hidden`, 42 `refused`, 56,905 misses†. The first three kinds were the checker's error. The rest came in the first 8 s, during the logins |
| 4a65266e | `blackouts` | 2043482498 | 1.3 | 1 miss† |
| 4a65266e | `partitions` | 250296685 | 2.6 | 14 misses† |
| d9b6f1df | `splits` | 1259829662 | 1.4 | 480 misses† |
| d9b6f1df | `splits` | 1658374064 | 1.4 | none |
| d9b6f1df | `splits` | 2899913373 | 1.4 | 5 `refused`. Two deletions were refused (W3) |
| d9b6f1df | `storm-dense` | 3904233550 | 1.3 | none |
| d9b6f1df | `audit-recoveries` | 427915464 | 0.6 | none |
| d9b70fdb | `long-split` | 7102 | 1.5 | 4,668 `refused` |
| d9b70fdb | `splits` | 2899913373 | 1.4 | 30 `late`, 16 `leaked`, 17 `stale`, 54 `refused`. A vehicle stood still for 5.8 s (D20), and another was 0.4 s late as the split healed |
| d9b70fdb | `disks` | 2223014730 | 1.7 | none |
| d9b70fdb | `splits` | 3294747006 | 1.4 | none |
| d9b70fdb | `long-split` | 7102 | 1.5 | 4,077 `refused` |
| d9b70fdb | `splits` | 2899913373 | 1.4 | 6 `refused`. Vehicles' changes were refused, as in W3. We didn't trace them |
| d9b70fdb | `storm-dense` | 1349058838 | 1.3 | none |
| d9b70fdb | `storm` | 2726173743 | 2.1 | none |
| d9b70fdb | `two-down` | 3608911246 | 1.8 | none |
| d9b70fdb | `planned` | 3881375671 | 1.5 | 81,407 misses† |
| d9b70fdb | `one-way-120ms` | 17673 | 2.6 | 169,865 misses† |
| d9b70fdb | `calm-120ms` | 363838976 | 1.2 | 118 misses† |
| be2993dd | `squeezed` | 756963783 | 1.7 | 834 `paused`. Near objects paused for up to 18 s (D3) |
| d9b70fdb | `processes` | 2248527855 | 2.5 | none |
| be2993dd | `two-slow` | 587702270 | 2.8 | none. The longest pause was 1.4 s |
| be2993dd | `slow-disks` | 3150018062 | 3.1 | 19 `paused`. Near objects paused for up to 9.5 s when all disks were slow (D3) |
| be2993dd | `starved` | 1619224075 | 2.8 | 1 `wrong_event`, 38 `paused`. The `wrong_event` was the checker's error. Near objects paused for up to 9.8 s (D3) |
| 48079355 | `storm-dense` | 3629552642 | 1.2 | none |
| 48079355 | `upgrade` | 2155085593 | 1.1 | none |
| 48079355 | `audit-recoveries` | 2788295417 | 0.6 | none. Deadlines were not judged |
| 48079355 | `audit-old` | 319407000 | 0.7 | none. Deadlines were not judged |
| 48079355 | `blackouts` | 984075328 | 1.3 | none |
| 48079355 | `storm` | 1241729341 | 2.1 | none |
| 48079355 | `audit-disks` | 135793754 | 0.4 | none. Deadlines were not judged |
| 48079355 | `lost-old` | 2541354589 | 2.0 | none |
| 48079355 | `storm-lose` | 3921985247 | 1.9 | 1 `wrong_event`. That was the checker's error |
| 48079355 | `etcd` | 2062490405 | 1.2 | none |
| 48079355 | `squeezed` | 761978502 | 1.7 | 1 `wrong_event`, 702 `paused`. The `wrong_event` was the checker's error. Near objects paused for up to 18 s (D3) |
| 48079355 | `storm-crawl` | 1512905102 | 1.6 | 2 `wrong_event`. That was the checker's error |
| 48079355 | `giants` | 4177134654 | 0.2 | none |
| 48079355 | `attackers` | 256524588 | 0.4 | none. No attack succeeded |
| 48079355 | `power-cut` | 398474747 | 1.6 | 1 `stopped`, 1,184 misses†. The `stopped` can't be fixed |
| 48079355 | `directory` | 3728773727 | 1.5 | 1 `wrong_event`, 48,717 misses†. The `wrong_event` was the checker's error |
| 48079355 | `corrupt` | 76867559 | 0.5 | none. 38 of 38 corruptions were caught, with the corrected rules |
| 48079355 | `two-slow` | 2051846794 | 2.7 | 597 misses†. The longest pause was 3.0 s |
| 48079355 | `lost-empty` | 107758307 | 1.9 | none |
| 48079355 | `crawl` | 2731031857 | 1.8 | none |
| 48079355 | `disks` | 2793516390 | 1.7 | none |
| 48079355 | `long-split` | 7102 | 1.5 | 4,686 `refused` |
| 48079355 | `partitions` | 776965177 | 2.7 | none |
| 48079355 | `processes` | 1194097033 | 2.5 | none |
| 48079355 | `calm` | 3896494535 | 1.2 | none |
| 48079355 | `calm-120ms` | 3477128165 | 1.2 | none |
| 48079355 | `planned` | 2099225856 | 1.4 | none |
| 48079355 | `two-down-wide` | 561417367 | 1.2 | none |
| 48079355 | `splits` | 2540997005 | 1.4 | 39 `stale`, 43 `refused`. Deletions were refused, and a vehicle stood still for 4.9 s (W3, D20) |
| 48079355 | `reconnects` | 4077642813 | 1.0 | none |
| 48079355 | `one-way-120ms` | 17673 | 2.6 | 51 misses. All came in one second in which the cores were full, and took up to 283 ms. The longest pause was 2.3 s |
| 48079355 | `audit-crowd` | 3498274126 | 1.1 | none |
| 48079355 | `directory` | 1456262997 | 1.5 | none |
| 48079355 | `slow-one` | 2523923045 | 1.7 | none |
| 48079355 | `two-down-long` | 881955985 | 1.6 | none |
| 48079355 | `planned-80ms` | 3850239468 | 1.4 | none |

### The third check

| commit | run | seed | million changes | findings |
| --- | --- | --- | --- | --- |
| 851f27f | `starved` | 4671 | 2.8 | 275 `late`, 323 `leaked`, 8,548 `stale`, 107 `late_event`, 22 `paused`. Near objects paused for up to 10 s (D3). **Doubtful timing** for the rest, which came in two seconds in which the cores were full |
| 851f27f | `slow-one` | 30477 | 4.7 | none |
| 851f27f | `slow-alone` | 31725 | 4.7 | none |
| 851f27f | `slow-duty` | 11377 | 4.7 | none |
| 851f27f | `crowd-full-reconnects` | 22375 | 0.9 | none |
| 851f27f | `one-way-120ms` | 17673 | 1.8 | none. One set paused for 3.1 s |
| 851f27f | `wide` | 17117 | 0.7 | none |
| 851f27f | `slow-first` | 29314 | 1.5 | none |
| 851f27f | `slow-first` | 29314 | 1.5 | none |
| 851f27f | `split-mixed` | 22305 | 1.6 | none |
| 851f27f | `slow-mixed` | 32099 |  | no verdict. **Invalid:** the run was cut off |
| 851f27f | `one-way-120ms` | 17673 | 1.8 | none. One set paused for 3.1 s |
| 851f27f | `long-stop` | 26 | 1.5 | 4 `late`, 29 `stale`, 5,052 `refused`. Every refusal needed a stopped region. The others were of three objects whose home was stopped (H9, D14) |
| 851f27f | `tempest` | 25721 | 2.3 | none |
| 851f27f | `woken` | 20487 | 1.4 | none |
| 851f27f | `two-down-long` | 28243 | 1.6 | none |
| 851f27f | `storm-lose` | 13859 | 2.4 | none |
| 851f27f | `etcd` | 22220 | 1.4 | none |
| 851f27f | `long-split` | 16 | 1.4 | 3,943 `refused`. Every refusal needed a stopped region |
| 851f27f | `slow-mixed` | 16773 | 3.4 | none |
| f6990bd | `recoveries` | 7504 | 2.4 | none |
| f6990bd | `split` | 27275 | 1.7 | none |
| f6990bd | `tempest` | 21038 | 2.1 | none |
| f6990bd | `two-down` | 12966 | 1.7 | 2 `leaked`. The one that we traced was the checker's error: a crate was hung on a vehicle in the instant before both were deleted, and a viewer was rightly shown that for one frame. The other came in the same second, and was no longer |
| f6990bd | `storm-dense` | 1466 | 1.3 | 1 `leaked`. It was the same error |
| 0cbc9d8 | `split` | 20988 | 1.7 | 4 `stale`, 5 `refused`. A healthy vehicle's deletion was refused twice while its cargo was in doubt, and its moves waited 2.0 s behind that (W3) |
| f31e5e0 | `two-down-120ms` | 22330 | 1.2 | 1 `leaked`, 71 `stale`. **Doubtful timing:** all came as the split healed and the cores were full, and took up to 279 ms |
| 23d5f83 | `split` | 20988 | 1.7 | 2 `refused`. The same two deletions were refused, now within 140 ms, and no move was late (W3) |
| 23d5f83 | `calm-120ms` | 15671 | 1.2 | none |
| 23d5f83 | `long-stop` | 7101 | 1.4 | 13 `leaked`, 84 `stale`, 2,402 `refused`. Every refusal needed a stopped region. The worst of the others were of two avatars whose home was stopped, and took up to 0.9 s (H9, D14) |
| d5597d0 | `tempest` | 15803 | 2.5 | none |
| 034eb50 | `split` | 28510 | 1.6 | none |
| 034eb50 | `two-down` | 2263 | 1.7 | 9 `stale`. **Doubtful timing:** all came as the two servers returned and the cores were full, and took up to 261 ms |
| 034eb50 | `calm` | 15083 | 1.2 | none |
| 12143a9 | `calm-120ms` | 3986 | 1.2 | none |
| 12143a9 | `reconnects` | 31889 | 1.0 | none |
| 12143a9 | `storm-dense` | 8707 | 1.3 | none |
| 12143a9 | `recoveries` | 4290 | 2.4 | none |
| 12143a9 | `long-stop` | 26 | 1.5 | 5,015 `refused`. Every refusal needed a stopped region |
| 12143a9 | `long-split` | 16 | 1.4 | 3,813 `refused`. Every refusal needed a stopped region |
| 12143a9 | `two-down-long` | 2189 | 1.6 | 9 `stale`. **Doubtful timing:** all came as the two servers returned and the cores were full, and took up to 283 ms |
| 12143a9 | `planned` | 28523 | 1.9 | 183 `late`, 148 `leaked`, 1,433 `stale`, 53 `late_event`. A server that was asked to stop kept four regions for the whole 20 s, and they then failed over (D16) |
| 854e4b2 | `blackouts` | 27599 | 1.3 | none |
| 854e4b2 | `planned` | 28523 | 1.4 | none. This was before the fix of D16, so the seed shows that only by chance |
| 198b387 | `directory` | 3452 | 1.5 | none |
| 198b387 | `one-way-120ms` | 17673 | 1.8 | none. The longest pause was 2.3 s |
| 198b387 | `power-cut` | 32277 | 1.5 | 1 `stopped`. This [can't be fixed](bugs/power-cut-waits-for-all.md) |
| 198b387 | `two-slow-20s` | 12997 | 1.7 | none. The longest pause was 3.4 s |
| 198b387 | `partitions` | 3482 | 2.6 | none |
| 198b387 | `squeezed` | 8100 | 1.7 | 502 `paused`. Near objects paused for up to 15 s (D3), all in the harder squeeze |
| 198b387 | `long-split` | 7102 | 1.5 | 2 `late`, 11 `leaked`, 14 `stale`, 4,748 `refused`. Every refusal needed a stopped region. The two `late` are D14. The rest came 5 s after the split began, took up to 392 ms, and were not explained |
| 198b387 | `racks` | 8820 | 1.9 | none |
| a665a9d | `etcd` | 8122 | 1.4 | none |
| a665a9d | `planned` | 28523 | 1.4 | none |
| a665a9d | `tempest` | 19442 | 2.3 | none |
| a665a9d | `crowd-faults` | 31066 | 1.4 | none |
| a665a9d | `split` | 5824 | 1.6 | 1 `stale`, 3 `refused`. An avatar's change of layer was refused twice while a crate that had hung from it was in doubt, and its next change took 690 ms to show (W3) |
| a665a9d | `woken` | 7308 | 1.4 | none |
| a665a9d | `calm-120ms` | 5988 | 1.2 | none |
| a665a9d | `giants` | 2 | 0.1 | none |
| a665a9d | `crowd-full-reconnects` | 21889 | 0.9 | none |

### The second check

| commit | run | seed | million changes | findings |
| --- | --- | --- | --- | --- |
| d16b4db | `squeezed` | 8100 | 1.7 | 37 `early_event`, 395 `paused`. This is D3 |
| b494d73 | `two-down-long` | 12498 | 1.6 | none |
| b494d73 | `storm-dense` | 7076 | 1.3 | 47 `early_event` |
| b494d73 | `calm` | 18444 | 1.2 | none |
| b494d73 | `crowd` | 14661 | 0.9 | 1 `wrong_event`, 1,920 `stale`. All were [the checker's errors](#errors-of-the-checker). The same record has none once they are corrected |
| b494d73 | `processes-80ms` | 7162 | 2.5 | 12 `early_event`, 74 `late`, 89 `leaked`, 2,086 `stale`, 28 `late_event`. **Doubtful timing:** nearly all came in one second, in which the clients were up to 160 ms late themselves |
| b494d73 | `calm-loose-120ms` | 10515 | 1.1 | none |
| b494d73 | `planned-loose-120ms` | 22054 | 2.5 | 2,594 `late`, 3,025 `leaked`, 77,360 `stale`, 6 `missed_event`, 827 `late_event`. **Invalid timing:** another record was being checked on the same cores, and the clients were up to 350 ms late |
| b494d73 | `disks-120ms` | 7870 | 1.8 | 4 `early_event`, 31 `stale`. The `stale` were the checker's error |
| b494d73 | `partitions-120ms` | 24855 | 2.7 | 2 `early_event`, 8 `late`. One boarding across regions took 253 ms to show (D1) |
| 132ad4c | `giants` | 1 | 0.1 | none |
| 132ad4c | `reconnects` | 3090 | 1.0 | 11 `leaked`, 21 `stale`. This is D4 |
| 132ad4c | `planned-loose-120ms` | 22054 | 1.9 | none |
| 65311c4 | `crowd-big` | 3557 | 0.7 | none |
| 65311c4 | `lost-old` | 6103 | 1.9 | 1 `early_event` |
| 65311c4 | `crowd-helpers` | 4580 | 1.0 | 32,228 `late`, 13,243 `leaked`, 413,171 `stale`, 2,343 `refused`, 257 `missed_event`, 54,410 `late_event`. **Invalid timing:** 3,000 fans were too many for the cores that they shared with the servers. Later runs have 1,500 |
| 65311c4 | `processes-80ms` | 7162 | 2.5 | 6 `early_event` |
| 65311c4 | `two-down-120ms` | 30244 | 1.2 | 3 `early_event`, 9 `late`, 19 `leaked`, 34 `stale`, 435 `refused`. This is H9, but for one boarding that took 251 ms (D1) |
| 65311c4 | `crowd-faults` | 26959 | 1.4 | none |
| 53e7509 | `storm-120ms` | 2140 | 1.6 | 10 `early_event` |
| 53e7509 | `storm` | 27175 | 2.2 | 15 `early_event`, 1 `leaked`, 1 `stale`. The misses are D4 |
| 53e7509 | `woken` | 25037 | 1.3 | none |
| 53e7509 | `shy` | 16644 | 0.4 | 3 `early_event`, 7 `missed_event`. The missed events were the checker's error |
| 53e7509 | `calm-120ms` | 27900 | 1.1 | 1 `stale`. A rider's own move took 266 ms, on a vehicle that crossed a border ten times a second (D1) |
| 53e7509 | `split` | 27173 | 1.6 | 4 `stale`, 324 `refused`. The refusals are H9. The others, of up to 290 ms, came as the split healed and the cores were full |
| 53e7509 | `crowd-helpers` | 15315 | 1.0 | none |
| 53e7509 | `two-slow` | 12997 | 2.8 | 7 `early_event`, 327 `paused`. The longest pause was 6.9 s (D3) |
| 44cbe3b | `reconnects` | 15743 | 1.0 | none |
| 44cbe3b | `shy` | 19977 | 0.4 | none |
| 44cbe3b | `storm-dense` | 24080 | 1.3 | none |
| 44cbe3b | `calm` | 16446 | 1.2 | none |
| 44cbe3b | `starved` | 29314 | 2.8 | 6 `late`, 12 `leaked`, 156 `stale`, 2 `late_event`, 71 `paused`. The longest pause was 12.5 s (D3). The other misses came in 3 s in which the cores were full |
| 14401ae | `crushed` | 28708 | 1.4 | 761 `paused`. The longest pause was 20 s (D3) |
| 14401ae | `recoveries` | 13589 | 2.4 | none |
| 4de8b2a | `split` | 28750 | 1.6 | 5 `stale`. Five viewers that held an avatar only as the parent of a crate saw it stand still for 44 s (W3) |
| 4de8b2a | `two-down-120ms` | 17618 | 1.2 | none |
| 4de8b2a | `calm-120ms` | 5067 | 1.2 | none |
| 4de8b2a | `etcd` | 19788 | 1.5 | none |
| 4de8b2a | `growth` | 11695 | 1.3 | none |
| 71fd272 | `tempest` | 25373 | 2.7 | none |
| cdd2722 | `crowd-full` | 22479 | 1.1 | 29,310 `late`, 980 `leaked`, 28,859 `stale`, 1 `refused`, 1,069 `missed_event`, 4,262 `late_event`. **Invalid timing:** the clients filled the cores from the 44th second on, and the checker counted refused logins from their first try. Later runs have 2,200 fans, and not 3,000 |
| cdd2722 | `storm-dense` | 27396 | 1.2 | none |
| cdd2722 | `two-down` | 2693 | 1.7 | none |
| cdd2722 | `storm` | 3867 | 2.4 | none |
| cdd2722 | `planned-80ms` | 5289 | 1.9 | 400 `late`, 474 `leaked`, 5,608 `stale`, 1 `missed_event`, 196 `late_event`. **Doubtful timing:** other work filled the cores for most of the run |
| cdd2722 | `blackouts` | 5141 | 1.3 | 8 `late`, 13 `leaked`, 11 `stale`. **Doubtful timing:** other work filled the cores for most of the run. Changes of parent took up to 327 ms |
| cdd2722 | `racks` | 31691 | 1.9 | 18 `late`, 9 `leaked`, 38 `stale`. **Doubtful timing:** other work filled the cores in both seconds that had misses, of up to 337 ms |
| 00ce223 | `crowd-full` | 17304 | 0.9 | none |
| 00ce223 | `planned-80ms` | 5289 | 1.4 | none |
| 00ce223 | `blackouts` | 5141 | 1.3 | none |
| 00ce223 | `orderly` | 27227 | 1.3 | none |
| 603aab8 | `disks` | 13654 | 1.7 | none |
| 603aab8 | `directory` | 1970 | 1.5 | none |
| 603aab8 | `woken` | 7638 | 1.4 | none |
| 603aab8 | `lost-old` | 12871 | 2.0 | none |
| 35b8741 | `two-slow` | 12997 | 2.8 | 697 `paused`. Some regions stayed stopped for the whole minute (D3) |
| 9b895dc | `starved` | 29314 | 2.8 | 5 `late`, 3 `leaked`, 55 `stale`, 47 `paused`. The longest pause was 8.0 s (D3). The other misses, of up to 341 ms, came in one second in which the cores were full |
| 82f2664 | `two-slow-20s` | 12997 | 1.7 | none |
| b494d73 | `two-slow-20s` | 12997 | 1.7 | 4 `early_event`, 425 `paused`. A set paused for up to 10.2 s. This was a control |
| 82f2664 | `storm-dense` | 5574 | 1.3 | none |
| 76bd957 | `two-slow-20s` | 10319 | 1.7 | 2 `paused`. A set paused for up to 5.8 s (D3) |
| 76bd957 | `corrupt` | 3847 | 0.5 | none; 38 of 38 corruptions caught |
| 76bd957 | `squeezed` | 8100 | 1.7 | 873 `paused`. The longest pause was 20 s (D3) |
| 76bd957 | `calm-120ms` | 14695 | 1.2 | none |
| 76bd957 | `two-down-120ms` | 12387 | 1.2 | none |
| 76bd957 | `two-slow-20s` | 6799 | 1.7 | none |
| 851f27f | `recoveries` | 11803 | 2.4 | none |
| 851f27f | `storm-dense` | 20388 | 1.4 | none |
| 851f27f | `two-slow-20s` | 12997 | 1.7 | 373 `paused`. The longest pause was 8.4 s (D3) |
| 851f27f | `reconnects` | 23917 | 1.0 | none |
| 851f27f | `split` | 23773 | 1.6 | 13 `refused`. A healthy vehicle waited 3.0 s for its cargo, after the first 5 s (H9) |
| 851f27f | `racks` | 31691 | 1.9 | none |
| 851f27f | `calm-120ms` | 30836 | 1.2 | none |
| 851f27f | `planned` | 9401 | 1.5 | none |

### The first check

| commit | run | seed | million changes | findings |
| --- | --- | --- | --- | --- |
| d486b28 | `storm` | 301 | 2.1 | 94 `early_event`, 6 `late`, 19 `leaked`, 15 `stale` |
| d486b28 | `disks` | 301 | 1.7 | 122 `early_event`, 2 `late`, 7 `leaked`, 7 `stale` |
| d486b28 | `blackouts` | 301 | 1.3 | 39 `early_event`, 31 `late`, 11 `leaked`, 10 `stale` |
| d486b28 | `directory` | 301 | 1.5 | 24 `early_event`, 2 `late`, 5 `leaked`, 8 `stale` |
| d486b28 | `planned` | 301 | 1.4 | 3 `lingered`, 3 `early_event`, 17 `late`, 2 `leaked`, 10 `stale` |
| d486b28 | `calm` | 301 | 1.2 | 5 `early_event`, 21 `late`, 4 `stale` |
| d486b28 | `growth` |  |  | no verdict. Seed 301. The cluster was not whole 90 s after the first server came back on its oldest folder with the directory down. The clients then waited for ever for their logins, and were stopped |
| d486b28 | `racks` | 301 | 1.9 | 2 `lingered`, 23 `early_event`, 306 `late`, 149 `leaked`, 188 `stale`, 16,658 `refused`, 17 `missed_event`, 2 `late_event`, 9 `unrecovered` |
| d486b28 | `woken` | 301 | 2.1 | 12 `early_event`, 333 `late`, 373 `leaked`, 4,071 `stale`, 1 `missed_event`, 454 `late_event`, 1 `unrecovered`, 1 `crashed` |
| d486b28 | `recoveries` | 301 | 2.4 | 27 `early_event`, 3 `late`, 6 `leaked`, 9 `stale` |
| d486b28 | `orderly` | 301 | 1.7 | 25 `early_event`, 2,780 `late`, 1,847 `leaked`, 3,017 `stale`, 180 `refused`, 1,044 `missed_event`, 100 `late_event`, 1 `unrecovered` |
| d486b28 | `tempest` | 301 | 2.3 | 98 `early_event`, 5 `late`, 3 `leaked`, 2 `stale` |
| 232d229 | `calm` | 301 | 1.2 | 6 `early_event` |
| 232d229 | `disks` | 301 | 1.7 | 124 `early_event` |
| 232d229 | `planned` | 301 | 1.4 | 9 `lingered`, 3 `early_event` |
| d486b28 | `etcd` | 301 | 2.6 | 10,741 `lost`, 315,315 `two_owners`, 8,860 `replayed`, 10,036 `order`, 547,849 `wrong_state`, 9,621 `flicker`, 3,228 `diverged`, 14 `repeated`, 14,858 `wrong_answer`, 672 `stale_read`, 24 `closed`, 6 `expired`, 18 `lingered`, 138 `orphan`, 99 `torn`, 139 `misplaced`, 12,566 `hidden`, 2,831 `wrong_event`, 5 `early_event`, 8,766 `late`, 16,755 `leaked`, 364,783 `stale`, 1,095,796 `refused`, 3,624 `missed_event`, 427 `late_event`, 1 `unrecovered`. This is L1 |
| f144136 | `growth` | 22101 | 1.3 | 18 `early_event` |
| cf6bba0 | `two-down` | 25134 | 1.7 | 3 `early_event`, 33 `late`, 30 `leaked`, 5 `stale`, 424 `refused`. This is H9 |
| cf6bba0 | `calm-120ms` | 28174 | 1.2 | 14 `early_event` |
| cf6bba0 | `blackouts` | 31615 | 1.3 | 82 `early_event` |
| cf6bba0 | `reconnects` | 29497 | 1.0 | 1 `early_event`, 19 `leaked`, 24 `stale` |
| cf6bba0 | `racks` | 10600 | 1.9 | 6 `early_event`, 16 `leaked`, 10 `stale` |
| cf6bba0 | `woken` | 16680 | 1.4 | 18 `early_event`, 180 `late`, 189 `leaked`, 741 `stale`, 139 `missed_event`, 33 `late_event` |
| cf6bba0 | `recoveries` | 14651 | 2.4 | 63 `early_event` |
| e6cf206 | `orderly` | 22465 | 1.3 | 41 `early_event` |
| e6cf206 | `etcd` | 8075 | 1.4 | 11 `early_event` |
| e6cf206 | `directory` | 20450 | 3.1 | 119 `lost`, 1,413 `two_owners`, 4 `order`, 18,086 `wrong_state`, 360 `flicker`, 5,241 `wrong_answer`, 44 `closed`, 22 `lingered`, 244 `orphan`, 3 `misplaced`, 599 `hidden`, 164 `wrong_event`, 15 `early_event`, 923 `late`, 2,558 `leaked`, 1,893 `stale`, 326 `missed_event`, 1 `unrecovered`, 1 `crashed`. **Invalid:** another world on the same machine took the port of the killed server, which could not start again, and clients wrote to both worlds. Later runs have a loopback address of their own |
| b1226ae | `tempest` | 21615 | 2.4 | 52 `early_event`, 2 `leaked`, 1 `stale` |
| b1226ae | `storm` | 4833 | 2.7 | 3 `wrong_event`, 46 `early_event`, 11 `late`, 10 `leaked`, 9 `stale` |
| b1226ae | `directory` | 20450 | 1.5 | 2 `early_event`, 44 `late`, 67 `leaked`, 742 `stale`, 2 `late_event`. **Doubtful timing:** nearly all came in one second, while probes shared the cores |
| b1226ae | `lost-old` | 11516 | 1.9 | 5 `early_event` |
| b1226ae | `lost-empty` | 9000 | 1.9 | 2 `wrong_event`, 8 `early_event`, 24 `late`, 30 `leaked`, 63 `stale`. Fuzzers shared the cores |
| 8cfa703 | `storm-lose` | 7259 | 2.3 | 30 `early_event`, 7 `leaked`, 2 `stale` |
| 8cfa703 | `power-cut` | 5173 | 1.5 | 9 `early_event`, 1 `stopped` |
| 8cfa703 | `disks` | 13331 | 1.7 | 31 `early_event` |
| bb7ab28 | `planned` | 31604 | 1.5 | 1 `wrong_event`, 2 `early_event` |
| bb7ab28 | `storm-dense` | 7076 | 1.3 | 231 `early_event` |
| bb7ab28 | `processes` | 10953 | 2.4 | 23 `early_event` |
| bb7ab28 | `partitions` | 15706 | 2.6 | 14 `early_event`, 229 `late`, 394 `leaked`, 8,689 `stale`, 7 `refused`, 5 `missed_event`, 311 `late_event`. **Doubtful timing:** nearly all came in 6 s, while a heavy probe shared the cores. `sever` repeats that fault three times on quiet cores |
| 2346479 | `reconnects` | 25619 | 1.0 | 6 `leaked`, 9 `stale` |
| 2346479 | `split` | 26103 | 1.6 | 1 `early_event`, 3 `stale`, 147 `refused`. This is H9 |
| 2346479 | `woken` | 16680 | 1.4 | 7 `early_event` |
| 2346479 | `sever` | 15706 | 1.2 | none |
| 2346479 | `calm` | 4847 | 1.2 | 1 `early_event` |
| 2346479 | `two-down` | 9577 | 1.8 | 2 `early_event`, 45 `late`, 25 `leaked`, 52 `stale`, 4 `refused`. Most look like H9 |
| b927e9a | `racks` | 4198 | 1.9 | 10 `early_event` |
| b927e9a | `growth` | 6059 | 1.3 | 7 `early_event` |
| b927e9a | `blackouts` | 12727 | 1.3 | 30 `early_event` |
| b927e9a | `split` | 28019 | 1.6 | 3 `early_event` |
| b927e9a | `starved` | 28708 | 2.7 | 18 `early_event`, 60 `paused` |
| b927e9a | `storm-dense` | 7076 | 1.3 | 151 `early_event`, 1 `leaked`, 1 `stale` |
| b927e9a | `two-down` | 33185 | 1.7 | 3 `early_event` |
| b927e9a | `two-slow` | 31901 | 2.8 | 12 `early_event`, 63 `paused` |
| c70ac97 | `storm-dense` | 7076 | 1.3 | 96 `early_event` |
| 7f8172c | `recoveries` | 1339 | 2.4 | 13 `early_event` |
| 7f8172c | `tempest` | 7012 | 2.2 | 14 `early_event`, 6 `leaked`, 1 `stale` |
| 7f8172c | `planned-80ms` | 27504 | 1.4 | 5 `stale`. All are of one version that no client saw, whose time the checker had to guess |
| 7f8172c | `calm-120ms` | 1263 | 1.2 | 33 `late`, 47 `leaked`, 415 `stale`, 16 `late_event`. **Doubtful timing:** nearly all came in one second, and the clients were up to 118 ms late themselves |
| 7f8172c | `disks` | 27977 | 1.7 | 13 `early_event` |
| 7f8172c | `etcd` | 20387 | 1.5 | none |
| 7f8172c | `lost-old` | 6103 | 1.9 | 3 `early_event`, 1 `missed_event`. The missed event was a rider's, just as the vehicle changed layer |
| cfdec59 | `partitions` | 15706 | 2.6 | none |
| cfdec59 | `calm-120ms` | 1263 | 1.2 | 100 `late`, 66 `leaked`, 527 `stale`, 29 `late_event`. **Doubtful timing:** nearly all came in one second, and the clients were up to 123 ms late themselves |
| cfdec59 | `directory` | 3536 | 1.5 | none |
| cfdec59 | `calm-120ms` | 1263 | 1.2 | none |
| cfdec59 | `growth` | 26275 | 1.3 | none |
| cfdec59 | `racks` | 15889 | 1.9 | none |
| cfdec59 | `woken` | 21281 | 1.4 | 4 `early_event` |
| cfdec59 | `storm` | 27175 | 2.1 | 8 `early_event`, 1 `leaked`, 1 `stale` |
| d16b4db | `recoveries` | 32823 | 2.4 | 12 `early_event` |
| d16b4db | `corrupt` | 33583 | 0.5 | none; 38 of 38 corruptions caught |
| d16b4db | `calm` | 18444 | 1.2 | 1 `missed_event`. It was a rider's, just as the vehicle changed layer |
| d16b4db | `blackouts` | 21830 | 1.3 | 6 `early_event` |

Two runs at cf6bba0 didn't start, for a mistake in the script that launched them.

## The probes

These are small scripted clusters, with TLS, tokens and the default caps, for the promises that the load doesn't reach. A bug's cases are those that first showed it.

| probe | what it tries |
| --- | --- |
| doors | Bad tokens, tickets and floors, each role's rights, malformed messages, limits, and strangers on the servers' ports. |
| rights | The caps across servers, rights through attachments, hidden objects, the limits of groups, and budgets. |
| operating | Bad and interrupted imports, health and status, a foreign folder, a failing write, and a forced recovery with its salvage. |
| sundries, keys | Most promises from P110 on, public keys, and a cluster behind HAProxy. |
| SDKs | The TypeScript SDK and the C library, which wraps the Rust one, write and view while servers are killed and paused. |
| bystanders, overload | A viewer that needs nothing from a failed server, and a server that gets ever less CPU. |
| pace, range of events | The order in which a set is filled, silences, a slow reader, and events from the edge of sight. |
| extreme requests, garbled sockets, power cuts | Fuzzers against a running cluster, and folders as a power cut at many moments could have left them. |
| upgrade | The new program opens a world that d486b28 wrote under load, after a SIGTERM, a kill or a forced recovery. |
| forced recoveries | Writers, readers and viewers are recorded through recoveries that accept loss. After each, the missing servers return, or the directory is emptied or put back, or the survivors die. |
| endings | In TypeScript, Rust and C#, a session ends while calls are waiting. Rust's calls are left unawaited, and C#'s garbage is counted. |
| clocks | The servers' wall clocks jump by minutes, hours and a year, while changes are resent again and again. |
| shedding | One server owns all the regions that take 300,000 changes a second. |
| restored site | Three servers are restored from backups and take changes, quietly or busily. Then a server starts that had joined after the backups, and before a restart of the first world. |
| cargo in doubt | Cargo is sent from a vehicle to a region that is just stopping. A viewer holds both, while the vehicle drives on and is then deleted. |
| hung disks | The fsyncs of two of a region's disks hang, and then those of one. Nothing may be acknowledged, shown or read in the first case. |
| merged moves | Many moves of one object are sent at once, while it is watched and read. |
| jumps, edge of sight, parent outside | The cases of D10, D5 and D13, on real processes. |
| full size | Four million objects are imported into 1,024 regions on five servers. One server is killed, then all are, and the world is exported. |
| upgrade and faults | A world is upgraded under load. Then one disk goes back to before the upgrade, alone and in a power cut, one is emptied, and a safe recovery is forced. Nothing may be lost, and nothing may halt. |
| different moments | A site with vehicles and cargo is restored from backups that were made a little apart, while writers wait at its door. The operator does what the status says. |
| choosing a side | A restored site meets a later server. The operator follows the four steps for each side in turn, and salvages the other. |
| tested backup | A backup is started apart from the live world, in some cases by a forced recovery. One of its folders then replaces a dead disk of the live world. |
| sightings | Each server's unsynced `sightings.json` is spoiled in a power cut. Then recovery is forced while two servers are dead, and while they are paused. Their return may halt nobody. |

### The fourth check

Up to sixteen probes shared eight cores with the runs under load. The *saved cases* are the 101 scripts that first showed the older bugs. The probe "doors" now has a part of "rights" too, and "sundries" has merged moves, pace, keys and HAProxy. These four are new:

- *Stopped search* times first changes and reads of objects whose home is stopped, among many reads of stopped regions.
- *Vehicles in a stop* deletes vehicles whose cargo has left for running regions.
- *Held in a stop* and *kept parent* tried to repeat the misses 5 s into a split, and D18. Neither showed its bug, so they prove nothing.

| commit | held | failed |
| --- | --- | --- |
| b03d9c58 | 100 saved cases, restored site, different moments, tested backup (plain, forced, and forced in a power cut), doors, operating, sundries, vehicles in a stop, held in a stop (two ways), edge of sight (120 ms), power cuts, garbled sockets, extreme requests (two runs) | The saved case of the power cut that a server never returns from. stopped search: a first change took 1.4 s, and a read 6.5 s (D14, H27). edge of sight (220 ms): D5. extreme requests, once: the fuzzer's error. Two saved cases were **invalid** at first, since the C library had the wrong build profile |
| 4a65266e | stopped search (100 and 400 regions), vehicles in a stop, restored site, different moments, tested backup (three ways), kept parent (four runs) |  |
| 48079355 | 100 saved cases, stopped search (100 and 400 regions), restored site, different moments, tested backup (three ways), doors, operating, sundries, vehicles in a stop, edge of sight (120 ms), power cuts, garbled sockets, extreme requests (seven runs) | The saved case of the power cut. edge of sight (220 ms): D5. extreme requests, four times: the fuzzer's error |

### The third check

Up to twelve probes shared four cores.

| commit | held | failed |
| --- | --- | --- |
| 851f27f | power cuts (5 servers, operated), power cuts (one server, small), power cuts (3 servers, small), power cuts (3 servers, large), power cuts (5 servers, small), power cuts (one server, large), merged moves, hung disks, full size, upgrade and faults (from b494d73), upgrade and faults (from d486b28) | parent outside: ten parents were held with no child for a frame (D13). jumps: a rider was 319 ms late, in a van that jumped every 20 ms (D10). edge of sight: a viewer that was 220 or 300 ms away lost its cargo for over 3 s (D5). different moments (seed 1, 4 servers): 14 objects that were created after the restore were gone (L20). choosing a side (the restored one): nobody halted (L19) |
| f6990bd | different moments (seed 2, 6 servers), different moments (seed 1, 4 servers), different moments (seed 3, 3 servers), upgrade and faults (from d486b28), upgrade and faults (from b494d73), upgrade and faults (from 851f27f), upgrade (kill, from 851f27f), upgrade (recovered, from 851f27f), upgrade (recovered), upgrade (kill, from b494d73), restored site, parent outside, tested backup (in a power cut), jumps, choosing a side (the first world), choosing a side (the restored one), 1 case of L21 | choosing a side (the restored one): `salvage` needed the directory, which the steps had just emptied (H26). It passed once it salvaged last. choosing a side (the first world): `salvage` needed the directory, which the steps had just emptied (H26). It passed once it salvaged last. cargo in doubt: the viewer kept the deleted vehicle until the region was back (W3). tested backup (forced, with the directory down): all 100 acknowledged objects were set aside, and the status was clean (L19). tested backup (forced, in a power cut): all 100 acknowledged objects were set aside, and the status was clean (L19). a case of L20: **invalid**, since it took the world's stop, which is the fix, for a failure. edge of sight: a viewer that was 220 or 300 ms away lost its cargo for over 3 s (D5) |
| f31e5e0 | cargo in doubt, 3 cases of H23, H24, H25 |  |
| b96717a | tested backup (forced, in a power cut), choosing a side (the first world), tested backup (forced), tested backup (forced, with the directory down), doors, sightings, upgrade and faults (from 851f27f), rights, operating, keys, forced recoveries (seed 21, 5 servers), endings, SDKs, forced recoveries (seed 22, 3 servers), sundries, borrowed floor, pace, a rider and a private group, range of events, clocks, a rider that loses a layer, bystanders, merged moves, extreme requests, garbled sockets, hung disks, 96 cases of L1, L2, L3, L4, L5, L6, L7, L10, L11, L12, L13, L14, W1, W2, W3, W4, W5, W6, W8, W9, W10, W11, W12, S1, S2, S3, S4, S5, S6, S7, H1, H2, H3, H4, H5, H6, H7, H8, H9, H10, H11, H12, H13, H14, H15, H16, H17, H18, D1, D2, D4, D7, older bugs | a case of H8: it reads the status once, as soon as a server is ready, and one region's owner had not yet reported. The damaged server had started, and every region ran |
| 12143a9 | upgrade and faults (from d486b28), sightings, sundries, operating, tested backup (forced, with the directory down), tested backup (forced), power cuts (3 servers, small), rights, hung disks, choosing a side (the restored one), choosing a side (the first world), restored site, keys, tested backup (in a power cut), tested backup (forced, in a power cut), bystanders, SDKs, extreme requests, clocks, different moments (seed 1, 4 servers), different moments (seed 2, 6 servers), garbled sockets, pace, upgrade (recovered, from 851f27f), range of events, upgrade (recovered), doors, cargo in doubt, upgrade (kill, from 851f27f), endings, upgrade (kill, from b494d73), parent outside, borrowed floor, a rider and a private group, a rider that loses a layer, merged moves, upgrade and faults (from 851f27f), forced recoveries (seed 23, 5 servers), a late retry, 104 cases of L1, L2, L3, L4, L5, L6, L7, L8, L10, L11, L12, L13, L14, L21, W1, W2, W3, W4, W5, W6, W7, W8, W9, W10, W11, W12, S1, S2, S3, S4, S5, S6, S7, H1, H2, H3, H4, H5, H6, H7, H8, H9, H10, H11, H12, H13, H14, H15, H16, H17, H18, H23, H24, H25, D1, D2, D4, D7, older bugs | upgrade and faults (from 851f27f): **invalid**, since another program still had its ports, and no world was made. forced recoveries (seed 23, 5 servers): **invalid**, since it hung before its first fault, most likely for the same reason. Both passed on free ports |
| a665a9d | tested backup (forced, in a power cut), choosing a side (the first world), tested backup (forced), tested backup (forced, with the directory down), cargo in doubt, sightings, forced recoveries (seed 24, 3 servers), jumps, 5 cases of L6, W3 | edge of sight: a viewer that was 220 or 300 ms away lost its cargo for over 3 s (D5) |

### The second check

| commit | held | failed |
| --- | --- | --- |
| 132ad4c | clocks, shedding, endings, the cases of H12 | endings: **invalid**, since the probe didn't compile |
| 44cbe3b | upgrade (recovered), forced recoveries (seed 12, 5 servers), forced recoveries (seed 11, 3 servers) |  |
| cdd2722 | upgrade (kill, from b494d73), upgrade (term), upgrade (recovered, from b494d73), doors, rights, operating, sundries, borrowed floor, a rider and a private group, a rider that loses a layer, range of events | keys: **invalid**, since the probe lacked an argument |
| 00ce223 | extreme requests, SDKs, keys, garbled sockets |  |
| 35b8741 | the cases of L1, L3, L5, L6, W2, W3, W4, W8, W9, S6, H5, H8, H9, H10, D1, D2, D4 | cargo in doubt: **invalid**, since the cargo was refused before it left |
| 4de8b2a |  | cargo in doubt: **invalid**, since the cargo was refused before it left. cargo in doubt: the viewer kept the deleted vehicle until the region was back (W3) |
| 9b895dc |  | cargo in doubt: the viewer kept the deleted vehicle until the region was back (W3) |
| 76bd957 | overload |  |
| 851f27f | upgrade (kill, from b494d73), upgrade (recovered), rights, operating, doors, forced recoveries (seed 13, 3 servers), restored site (no restart), restored site (quiet), overload | restored site (no restart): **invalid**, since the probe lacked a file. cargo in doubt: the viewer kept the deleted vehicle until the region was back (W3). restored site (busy): 26 of 100 acknowledged objects were gone (L19) |

### The first check

| commit | held | failed |
| --- | --- | --- |
| d486b28 | rights, operating, SDKs, bystanders, sundries, upgrade (kill), keys, range of events, garbled sockets (seed 902), a rider and a private group, a rider that loses a layer | doors: a Watch with false parents, and one with a borrowed floor, were accepted. doors: the same, with a floor from far away. forced recoveries (seed 1, 3 servers): `recover --if-safe` undid acknowledged changes (L6). borrowed floor: accepted, though nothing hidden was sent. overload: the load never grew high enough for push-back, so the probe was made harsher. overload: the writer was never told of push-back |
| 80d45f4 | operating, upgrade (term), upgrade (kill), upgrade (recovered) |  |
| 232d229 | rights |  |
| cf6bba0 | forced recoveries (seed 2, 3 servers) | forced recoveries (seed 3, 5 servers): **invalid**, since another program took a port |
| e6cf206 | forced recoveries (seed 4, 5 servers), range of events |  |
| b1226ae | doors, rights, borrowed floor, sundries, SDKs, operating, upgrade (recovered), upgrade (term), range of events, keys | overload: **invalid**, since two probes were given the same ports. overload: the writer was never told of push-back. range of events: events came from out of range. extreme requests (seed 901): **invalid**, since it asked for a new feature that it could not decode. garbled sockets (seed 902): a debug assertion panicked (H20) |
| bb7ab28 | extreme requests (seed 901), power cuts | garbled sockets (seed 902): the same panic |
| 2346479 | forced recoveries (seed 5, 3 servers), range of events |  |
| c70ac97 | pace |  |
| 7f8172c | forced recoveries (seed 6, 5 servers), upgrade (kill), upgrade (recovered) |  |
| cfdec59 | doors, range of events, operating, forced recoveries (seed 7, 3 servers), upgrade (term), SDKs, sundries | overload: eight writers were never told of push-back. rights: it expected a refusal where the fix for S6 now leaves the rider behind. It now accepts either, and checks that the rider stays where it was and is sent nothing hidden |
| d16b4db | garbled sockets (seed 902), bystanders, a rider and a private group, rights, a rider that loses a layer |  |

The cases that first showed each bug were run again on real processes, once the bug's fix had been merged. A bug that is listed twice had some cases run on each commit.
One of H9's failed at bb7ab28, which was before its fix. L9, D3, D5, D6 and D8 have no such case.

| commit | bugs whose cases passed |
| --- | --- |
| f144136 | L8, W6, W7 |
| cf6bba0 | L3, L10, L11, W4, W5, W6, W8, W10, H8, D1, D2 |
| b1226ae | W1, W2, S5, H12, H14, H15, H16, eleven older bugs |
| 8cfa703 | L12, L13, L14, W12, S4, S5, H4, H18 |
| bb7ab28 | W11, S2, S6, H10, D7, eleven older bugs |
| 2346479 | W9, S1, eleven older bugs |
| b927e9a | S3, S7, H1, H3, H5, H6, H7, H11, H17, D4 |
| c70ac97 | H1, H2 |
| 7f8172c | L1, L2, L4, L5, L6, W3, H9, T2 |
| cfdec59 | L6, L7, H13 |
