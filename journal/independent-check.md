# A check that knows only the documents

## Problem

The bench's checker and the simulator were written beside the server, so they could share its
misunderstandings. `proof/audit` was written from the promises, the README and `docs/` alone.
[docs/testing/audit.md](../docs/testing/audit.md) says what it checks. This entry says what its first runs found.

## Options

The truth could come from the server (scans), or from the writers' side (what was sent, and the version
in each answer). Only the second was built: scans can't show a version that was lost and written over.
Its cost is that a change with no answer leaves a version unknown. That was 12 of 595,000 changes in
`scripts/audit --viewers 150 --objects 3000 --seed 1 --calm-s 2 --faults
wipe,rollback,scribble,truncate,amnesia,two-down,blackout`.

## Choice

The writers' side, with the last scans checked against it. The client and the frame decoder worked at
their first run, so the protocol's pages are enough to write one. On commit 806ac8d it found:

- **A second pause.** With `--viewers 400 --objects 6000 --crowd 1600 --seed 4`, each of three resumes
  after 7 s of SIGSTOP made a healthy server fall silent, and viewers were late for a second or two. The
  machine was shared, but the audit's own ticks were punctual.
  On 265fcae no server fell silent, but some viewers still missed 250 ms just after each return. The load
  average was then over 60 on 32 cores, so that needs a quiet machine to settle.
- **Flicker in a fault.** A viewer that reconnects while regions have no majority may be told to drop what
  it can still see, and be sent it again 80 to 200 ms later. The fault excuses it.

## Wrong guesses

The first runs also raised three alarms that were not the server's doing.

- To see whether answers are final, the client ignored some and sent their changes again. One that had
  been refused as `UNAVAILABLE` was then accepted. A client that really lost the answer could never have
  read it, so the test was wrong. It now keeps those answers, and the protocol's page says why.
- A leave has no version, so the check took it for a deletion if one had been scheduled. That made the
  flicker above look like a deleted object's return. In a fault, the deletion must now have been acknowledged.
- A new session gave its first server 300 ms. If that server was hung, the avatar appeared to others over
  250 ms after its login was scheduled. The protocol's page gives a server only 50 ms to open its socket,
  and now so does the audit's client.

## The second round

A leave with no cause had only been counted. Now it is judged for every viewer, as `Flicker` and `Dropped`. With
`scripts/audit --servers 6 --tls --crowd 1500 --seed 430323941`, in a release build on a shared machine:

| commit | `Dropped` | `Late`, `Leaked`, `Stale` | what it showed |
| --- | --- | --- | --- |
| 98d1763 | 131 | 50, 59, 139, beside builds | Objects in mid-handoff flickered at nearly every failover. A second login's close took 2,039 ms |
| fc8ab52 | 91 | 3, 9, 14 | A region that had just come back was neither waited for nor named. Writes to a contested id took 200 ms |
| 8463f6e | 1 | 0, 1, 1 | The same, by chance less. From here `Dropped` [spares newcomers](test-changes.md) |
| f000ff8 | 21 | none | Objects in mid-handoff, while a link flapped or regions came back. Not fixed |
| a170588, 4d6f608 | none | none | |

A rehearsal of 11 faults on separate machines (27b07b7) had 32 misses in the crowd, 28 of them in a drain. It also
failed by the audit's own faults: its client ignored the window, and a superseded session was held to no flicker.

We first blamed all 91 drops of the second run on a far feed that was held up. Tracing one more showed that 90 had the other cause.

## The third round

[The audit](../docs/testing/audit.md) ran three times on f37a077, with TLS and tokens on six servers. **Nothing was lost, and no answer was wrong.** It passed on one
machine. Both runs on separate machines failed: five objects were dropped from a set for no cause, and 115 deadlines were missed.

- **On separate machines**, each server had a virtual machine of 4 cores, joined by tunnels. Three also ran etcd, over TLS. The clients had
  one of 8 cores, and were late for at most 0.2% of their ticks, where 1% is allowed. The commands were `record` and `check`.
  Each excuse began 0.1 s before its fault was ordered. The plan was the last check's, rebuilt from its logs.
- **The 27 faults** came about 14 s apart: power loss on one machine (4), on two, and on all (2, in pairs half a second apart); partitions
  that were full (2), one-way (3), partial, and into halves; pauses (4); a kill; disks that were wiped (2), rolled back, full and slow
  (20 operations a second); clocks that jumped an hour (2); and a link that lost 10% for 3 s. Then an operator's token drained a server.
- **On one machine** is `scripts/audit --servers 6 --tls --crowd 1500` in a release build: its 16 faults, and the drain.

| | a crowd | borders | on one machine |
| --- | --- | --- | --- |
| faults | 27 | 27 | 16 |
| seed | 2694078052 | 702454463 | 1769647322 |
| `--viewers`, `--objects` | 200, 5,000 | 700, 16,000 | 300, 5,000 |
| `--crowd`, `--fans` | 1,500, 200 | 0, 0 | 1,500, 0 |
| changes accepted | 17,551,456 | 14,387,638 | 10,171,093 |
| border crossings | 689,944 | 1,961,207 | 415,486 |
| enters, updates and leaves | 610,728,446 | 310,873,547 | 188,770,020 |
| reads and scans | 103,954 | 103,888 | 62,764 |
| witnesses (crowded) | 377 (279) | 392 (0) | 375 (199) |
| `Lost`, `TwoOwners`, `Replayed`, `Order` | kept | kept | kept |
| `Stream`, `WrongState`, `Diverged` | kept | kept | kept |
| `WrongAnswer`, `StaleRead`, `WrongClose`, `Unrecovered` | kept | kept | kept |
| `Dropped` | **1** | **4** | kept |
| `Late`, `Leaked`, `Stale` | **32, 8, 47** | **10, 7, 11** | kept |
| `Flicker`, `Refused`, `Silent`, `Lingered` | kept | kept | kept |
| the last miss after one machine failed (goal 3 s) | **4.9 s** | **3.6 s** | 1.7 s |
| excused leaves with no cause: a stopped region was named; others | 2,757; 1 | 706; 72 | 15,458; 0 |

- **The split's heal dropped one object**, where it had dropped 211. The viewer had changed server 1.6 s before. Six regions were named as stopped,
  but not the object's. It entered again 128 ms later.
- **The other four drops** came 3.8 s into the split, on the lossy link, and as one link was cut (2). We traced three. Each object had entered at most 1.2 s
  before, the viewer had just changed server, and no region was named. Two were back in about 0.1 s. The one in the split was gone for 10 s.
- **The late ones seem to be narrow misses.** The ten `Stale` that the check printed were 252 to 270 ms old. Of 14 misses that we traced, 11 were of an
  avatar that was logging in. Others saw it 134 to 240 ms after its login was sent, and the time to find a server counts too. The other three were
  of objects that crossed a border or jumped. We don't know why the borders had none last time.
- **They came in bursts.** In the crowd, 25 fell as a one-way cut healed, 17 while a disk was still slow after 5 s, and 16 in the first 12 s. The other 29 fell in
  eight separate seconds. At the borders, 14 fell from 5 s after the link was cut until 5 s after it was mended, and the other 14 in the last 65 s.
- **Over 3 s** were the lossy link (4.3 and 3.6 s), and at the borders the full disk (3.5 s), whose server stopped only after 2.7 s. In the crowd so were both
  wipes (4.9 and 4.2 s) and a cut (3.3 s). The 4.9 s was a state 250 ms old, and may be a stray miss like those above. All else was back in 2.5 s.

**The check before**, on 4adbfe4, also lost nothing. Its crowd and borders had 174 and 41 `Dropped`, nearly all as the split healed, and 235 and 0 timing misses.
Three runs on a170588 and 4d6f608 had 27, 73 and 91 `Dropped`, and 199, 4 and 97 misses. [Runs before that](#the-second-round) had
`Dropped` on one machine too, of objects in mid-handoff.

## The fourth round

The audit was extended to layers, control, properties, events, subscriptions and attachments, again from the documents alone. [The last section](#the-last-two-runs-of-that-round) describes the machines and the faults.
These are the runs before it. "Safety" means `--safety-only`.

| commit | run | seed | whatever fails | `Late`, `Leaked`, `Stale`, `MissedEvent` |
| --- | --- | --- | --- | --- |
| 4b1e2fe, not a release build | Separate machines, with no crowd. One machine lost 14% of its time to other tenants, and was replaced afterwards | 3615620691 | **24 `WrongEvent`** | 763, 1,079, 4,919, 161 |
| dac4218 | Separate machines | 2075994295 | **16 `WrongEvent`** | 5,532, 6,467, 19,939, 297 |
| dac4218 | One machine | 310718263 | **36 `WrongEvent`** | none, but one silence of 413 ms |
| 60a0e4e | `--tls --links 40 --keep-connections --builders 8 --faults none,none,none,none,kill,drain` | 1482400896 | kept | none |
| 60a0e4e | The same with `--links internet` | 1661160118 | kept | **528, 512, 16**, 0 |
| 60a0e4e | Safety, five times: `--tls --viewers 150 --objects 1500 --builders 40 --fault-s 3 --calm-s 2`, three of them with `--links internet`. They made 37,673 attachments and detachments | 1697932924, 1004329393, 3318489558, 2460241765, 2947331534 | kept | |
| 60a0e4e | Safety, with 40 builders and shorter faults: twice with `--relayed 100 --links 120`, and once with `--servers 8 --crowd 1500 --fans 100` | 3506788205, 2369167489, 3895975309 | kept | |
| 60a0e4e | The same, twice with `--servers 3 --viewers 600 --objects 8000` | 4269029989, 1177763420 | kept, but both fail as `Unrecovered`, since a drain is rightly refused with three servers | |

- **A subscriber got an event before its object's state.** Its new view's first frame had the event, while the object was still held at an old version and waited for its drop. 8517823 fixed that.
- **One event never came**, of 294,259 that were owed in the first run. It was emitted between two moves, on a server that was short of CPU. d8e774f fixed a way to lose events, but we didn't show that it was this one.
- **Boarding a vehicle in another region is late for distant players.** The misses with `--links internet` fell in eight separate seconds. All four that we traced were of a player 80 or 120 ms away whose attachment
  was acknowledged 80 to 100 ms after a move that was sent with it. The states that the check printed were up to 284 ms old.
- **Misses on separate machines come in bursts.** In the second run, nearly three quarters fell as one machine was silent for 617 ms, for no reason that its log shows. Another fifth came 6 to 9 s into the slow disk, which had made nothing late in its first 5 s.
  The two runs also had 21 and 81 `Silent`, and the first had one `Disconnected`.
- **The documents left three things open**, and the audit guessed two of them wrong. An object with no holder that can't be claimed has no term. One that moves straight from a hidden group to another parent doesn't take
  the hidden layer with it. And a revocation holds for a service's avatar too. The check of the first run was repeated with the second of these mended, and the table has that result.
- Two more safety runs never started, since one server didn't come up. The audit's ports were among those that the machine gave to outgoing connections, which is the likely cause, and they were moved. Then 36 of 36 clusters started.

### The last two runs of that round

[The audit](../docs/testing/audit.md) ran twice on f853646, in a release build, with TLS and tokens on six servers and every feature in use. **Nothing was lost, nothing hidden leaked, and no answer was wrong.**
Both runs failed all the same, since deadlines were missed outside any fault's excuse, and two events never came.

- **On separate machines**, each server had a virtual machine of 4 cores, joined by tunnels, and three also ran etcd. The clients had one of 8 cores, at a real round trip of 40 ms, with packets of up to 60,000 bytes.
  The load was `record --seconds 285 --viewers 400 --objects 10000 --crowd 1500 --fans 40 --builders 6 --real-round-trip 40 --keep-connections`, so viewers reconnected only when they had to.
- **Its 17 faults** came about 15 s apart: power loss on one machine (4, of which one came back empty and one with an old disk), on two, and on all; partitions that were full, one-way (2), partial and into halves;
  pauses (2); a disk of 20 operations a second; a clock that jumped an hour (2); and a link that lost 10% for 3 s. Then a server was drained for 12 s. Each excuse began as its fault was ordered.
- **On one machine** is `scripts/audit --servers 6 --tls --crowd 1500`: its 16 faults, and the drain.

| | separate machines | one machine |
| --- | --- | --- |
| seed | 1653432029 | 1651339126 |
| changes accepted | 15,251,049 | 10,980,454 |
| border crossings | 894,346 | 453,762 |
| enters, updates and leaves | 216,947,080 | 174,172,489 |
| attachments and detachments | 1,898 | 1,353 |
| events owed to witnesses | 383,612 | 251,315 |
| witnesses (crowded) | 511 (139) | 513 (165) |
| all 17 results that hold whatever fails | kept | kept |
| `Late`, `Leaked`, `Stale` | **277, 1,948, 1,853** | 0, **1, 3** |
| `MissedEvent` | kept | **2** |
| `Silent` | **185** | **2** |
| `Refused`, `Lingered`, `Disconnected` | kept | kept |
| the last miss after one machine failed (goal 3 s) | **4.7 s** | 1.7 s |
| ticks for which the audit itself was late (1% is allowed) | 0.05% | 0.23% |

- **The two events** were each a rider's own, sent together with a move. The rider was sent the move, but neither the event nor a count of drops. In the one that we traced, the bus jumped 160 m just after the event,
  so the rider was probably judged too far from the place where it had emitted.
- **Nine in ten of the late ones fell in one second**, 7 s after the drain was taken back. The rest were scattered, and many were of attached objects. For one viewer a group's part stayed stale
  from 6 to 10 s after a power loss, and was 621 ms old at the end of that. We didn't trace these.
- **The silences** lasted up to about half a second, and all came in the last seconds of their run, as it wound down. We don't know whether the servers or the audit caused them.
- **Over 3 s** were two power losses (4.4 and 4.6 s), a clock's jump (4.7 s), the lossy link (4.5 s) and a one-way cut (3.3 s). The first three were of single attached objects, and may be stray misses.
- **Boarding a vehicle in another region is late for players who are 80 to 120 ms away**, by some tens of milliseconds. A run with `--links internet` on 60a0e4e showed that.

## The fifth round, 2027-01-02

This check was aimed at a crowd's helpers, at snapshots that are taken under heavy writing, at regions that leave a slow owner, and at refused logins.
**Nothing was lost, nothing flickered and nothing hidden leaked in 71 faults and two drains. Two events reached viewers who were just out of range, and three of the four runs with valid timing missed deadlines while under load.**

All runs were of `meridian-audit local`, in a release build, on up to 20 cores of a shared machine with real fsyncs. Runs A to K were on c9e2fa8, L on 1bd0e9a and M on aca1920, each with the audit's new `--crowd-offset-m` and its check of `BUSY`.
The commands and seeds of A to G were fixed in advance. H to K were added to fill the gaps that those left, and L and M because the server had changed. No run was repeated. B ran beside C, and then beside E.

In the table, CROWD stands for `--tls --viewers 200 --objects 4000 --crowd 1500 --crowd-offset-m 30 --witnesses 200`, and FAR for `--links 40 --keep-connections`. There were five servers unless a row says otherwise.
"Helpers" counts those that the servers' metrics say were named. "Safety" is the 17 results that hold whatever fails. A run with no result for deadlines had `--safety-only`.

| run | options | `--faults` | `--seed` | helpers | safety | deadlines |
| --- | --- | --- | --- | --- | --- | --- |
| A | CROWD `--servers 6 --fans 1500 --calm-s 6` | kill, pause, isolate, wipe, rollback, blackout | 800057196 | 3 or more | kept | void: the audit was late for 2.95% of its ticks |
| B | `--servers 6 --tls --crowd 1500` | the default 16, and the drain | 2766193309 | 0 | kept | **43 `Leaked`, 58 `Stale`** |
| C | `--servers 4 --viewers 60 --objects 40000 --crowd 3000 --crowd-offset-m 30 --fault-s 3 --calm-s 2`, on 2 × 2 regions | wipe, rollback, blackout, wipe, amnesia, restart, truncate, two-down, rollback, scribble, blackout, kill | 2352682148 | 2 | kept | |
| D | CROWD FAR `--fans 1500` | kill, mute, kill, sever, restart, kill, drain | 2386309129 | 6 | **no result** | no result |
| E | `--viewers 100 --objects 3000 --crowd 6000 --crowd-offset-m 30 --fans 200 --fault-s 4`, with a slowed owner | none three times, kill, kill, wipe, pause, kill | 3240894120 | 3 | kept | |
| F | `--servers 3 --viewers 100 --objects 2000 --crowd 1500 --crowd-offset-m 30 --fans 2000 --fault-s 5 --calm-s 5`, with all servers on two cores for 43 s | none, none, kill, none, none | 3714933570 | 3 | kept | |
| G | CROWD `--fans 1500 --fault-s 4 --calm-s 3` | two-down, flap, amnesia, deafen, directory, pause, blackout, wipe | 2661674327 | 17 | kept | |
| H | CROWD FAR `--fans 1100` | kill, mute, kill, sever, restart, kill | 2369808357 | 6 | kept | **28 `Stale`** |
| I | `--servers 4 --viewers 60 --objects 2000 --crowd 18000 --crowd-offset-m 30 --fans 60 --fault-s 3 --calm-s 3`, with a slowed owner | none three times, kill, kill, wipe | 2208168376 | 4 | kept | |
| J | CROWD FAR `--fans 900` | drain | 1501616832 | 1 | **1 `WrongEvent`** | none missed under load |
| K | As I, with `--crowd 30000`, which is 600,000 changes a second | as I | 158400581 | 5 | kept | |
| L | CROWD FAR `--fans 1200` | kill, pause, wipe, isolate, rollback, blackout | 3872422177 | 10 | **1 `WrongEvent`** | **26 `Stale`** |
| M | CROWD FAR `--fans 1100`, with 100 witnesses | kill, pause, wipe, isolate, rollback | 1192005068 | 6 | kept | void: the audit was late for 27.7% of its ticks, and counted millions of misses. Other programs shared its cores, at a load average of over 60 |

A slowed owner shared one core with a busy loop from the tenth second on. Only in K did it give up its regions, and it was killed later in that run.
In A, F, G and L, 261 connections were closed as `BUSY`. Each close named a time to retry, and none was of a session that had been sent a frame.

**The wrong answers.** In J, object 4849 emitted an event at 8.738 s and then jumped towards session 1168. That viewer got the event, though it stood 314 mm outside the radius and had moved only 304 mm in its last two frames.
In L, session 3368 got an event of avatar 1099511629110 at 20.892 s in the same way, from 313 mm outside. The check allows 10 mm for rounding, and both were about 1 mm or less beyond that. beb15e2 is meant to fix this. M came after it and had no such event,
but two cases in some 200 million events are too few for one run to confirm the fix.

**The missed deadlines.**

- **A viewer that reconnects is told late of what has gone.** We traced the first miss of each second in B, and all came within about 250 ms of a reconnection. The drop follows the new view's first frame by about 160 ms.
  Session 858 was greeted at 3.423 s, had its first frame at 3.429 s, and was told at 3.586 s to drop object 2. The same command had four misses in the last round.
- **Roots of groups go stale in a crowd.** In H, session 2088 stood about 5 m from object 4294967330, which was too small to be in its set except as an ancestor. A change that was sent at 54.063 s showed at 54.500 s.
  The index left such objects out of a viewer's nearest, which [has since been fixed](bugs-found.md).
- **A crowd needs a little over 5 s after everything is killed.** In L, 25 of the 26 misses came in the sixth second after the servers were started again, and one state was 3.8 s old.
- **The goal of 3 s after one machine fails** was exceeded five times in B (up to 4.4 s) and once in H (4.6 s). These may be stray misses of the first two kinds. In L the worst was 2.95 s.
- **H, J and L also fail as `Silent` (192, 39, 180) and `Disconnected` (280, 31, 615).** All of those came after the world had settled, while the audit was ending its sessions, and every server lost touch with every other at once.
  The links between servers pass through the audit's own process, so it probably stalled them. We didn't prove that. The other deadlines were kept in the four valid runs: `Late`, `MissedEvent`, `Refused` and `Lingered`.

**A drain of the crowd's server took about 55 s** in D. Its copies left within 2 s, but a few connections stayed. The record outgrew the 28 GB that we had, so D was ended unchecked, and its faults are not among the 71. We didn't know why the connections stayed.
A smaller run later showed that a draining server waited for its next offer of a transfer before it told a viewer to leave, which [has been fixed](bugs-found.md).

**Not covered:** separate machines, power loss, crowds of over 2,000 fans, and valid timing on aca1920. Logins were refused, but no server was seen to raise its overload level, so the order of degrading and the deadlines of those who are in a full cluster were not checked.
The audit sees that mirrors carry on without a snapshot only by the effects. [The audit's page](../proof/audit/README.md#promised-and-not-checked-here) lists what it never checks.

## The sixth round, 2027-01-08

### A second decoder of packed frames

The audit read only plain frames, so it would have checked a path that no SDK takes any more. Its decoder of packed frames was written from
[frames.md](../docs/reference/frames.md) and [protocol.md](../docs/reference/protocol.md) alone, and was run against the vectors only when it was whole.
It gave every packed vector's result at the first attempt. Three viewers in four now ask for packed frames. It also holds a server to two things that other clients may ignore:
the count of updates in a frame's head, and the zeros after an enter.

| the document | mended |
| --- | --- |
| It didn't list a threshold that is no decimal among the errors, and a vector asks for that. This was the only vector that failed | Listed |
| `expected` was "as before the change", which might have meant before the remark's new stride and its clearing of the lag. We guessed after, rightly | It says after the remark |
| "age is 1", for an angle's surprise, might have meant the age before x and y were read. We guessed after, rightly | It says the new age |
| An enter's flag was called "turns", which is also the name of the extension | Renamed |

### What is promised now

[The audit's page](../docs/testing/audit.md) lists the older promises. These are new, and the audit's clients were taught the first four.

| promise | checked |
| --- | --- |
| A packed frame gives exactly the accepted state, in any mix with plain ones | Every state |
| A move that a client replaces still takes a version and gets its answer, also when it is resent | Three clients in four merge every move that they may. Each answer is judged as any other |
| A client that keeps to its credit loses nothing | In a run whose five servers shared one core |
| A client that falls behind is paced, and its set stays right | One walker in ten withholds its reports for up to 3 s. Its deadlines, its budget and the order of its updates are not checked |
| No feature is used unasked | Every notice |
| A crash during a rolling restart stops regions only until the restarted server is back | A second outside client, and scripts, on real servers |
| A spare finds a frozen server sooner | No. The audit dials none, so its pause after a freeze is 1.7 s, as it was |
| The server's time in a frame, patches, BBR, the causes that `status` names, and handshakes in spare time | No |

### The runs

All shared a machine whose load was 40 to 340 on 32 cores. So they judge answers, and only the runs with priority, from the eleventh row on, judge deadlines well.

| commit | run | whatever fails | deadlines |
| --- | --- | --- | --- |
| about fdf452bf | The audit, all 25 faults: 1.6 million changes, 5.8 million states | kept | |
| | A crowd of 1,500 with 100 fans, five faults: 70 million states, 44 million of them predicted | kept | |
| | Five servers on one core, three faults: 45,000 merges, 536 credits | kept | |
| | The second client, three storms of overlapping faults | **one wrong event** | |
| a little later | The audit from one founder, with far viewers and eight faults | kept, but for a false alarm | |
| | The second client: storms, rolling restarts, blackouts, bad disks, wrong clocks and drains | kept | void |
| 0a11e8a9 | The audit, all 25 faults, with merges and pacing | kept | |
| d0cb2b46 | The audit, all 25 faults: 2.9 million changes, 13 million states | kept | void, by 1.00% of late ticks. 1,525 misses, in bursts. **Late events** for paced viewers |
| | The second client: eight runs of storms, joins, rolling restarts, partitions, failure domains and a power cut | kept. After the power cut, regions waited for a lost disk, as [the limits](../docs/concepts/limits.md) say | Up to 600 misses in a run, and 14,000 in the densest. There was no control |
| d0cb2b46 | The audit on four cores with priority: 100 viewers that keep their connections, and kill, pause and isolate | kept | **10 late events**, all for paced viewers |
| 23b1e360 | The same, as a control | kept | kept. The last excuses were 839, 1,711 and 997 ms after the faults |
| with both fixes | The same | kept | kept: 337, 1,721 and 1,029 ms |
| | The same, with nine other faults | kept | **161 misses**, not traced. Two came just after a server's return with an old disk, and 159 in the 4 s from 5 s into a drain that followed a blackout. There was no control |
| | The same, with three drains, and 23b1e360 as a control | kept | kept by both |
| | The second client's three storms, without priority | kept | kept |

**One cause was behind both kinds of event.** An id that is deleted and created again between two frames leaves and enters, but the view keeps its key, and the test of who hears an event knew only of ordinary enters.
So a viewer that had held the earlier life "came with" the new one, and heard it from 12 m when the radius was 3 m. And a viewer that had missed frames was no latecomer to the new life, and heard it up to 0.8 s late.
The code is older than the rewrite, but only pacing makes a viewer miss so many frames. We saw the second path while mending the first, guessed that it didn't matter, and left it until the audit's paced viewers met it.
`respawns.rs` has a test of each, and both failed first.

**False alarms.**

- The audit took it for a crash when a folder from the founding ended by itself, after an empty one had taken its name. It now demands that.
- A paced viewer may get an earlier life's last words in the frame that brings the next life. The audit now allows that to those viewers alone.
- The second client objected to one `AVATAR_GONE`. By the versions, the session's own logout had been made through an earlier connection. The session was closed without that answer, which was waiting behind an attachment
  for its view's word. A session doesn't count such changes when it waits for its last answers. That is allowed, but untidy, and is unchanged.

**Scripts of old bugs.** Of 124, 116 passed on the first build, and one more once it had its simulator. Four that missed a time passed when they were run again, three of them beside 23b1e360 and with its figures.
One shows the known wait after a power cut. The rush of handshakes failed its own control at first, and passed later. That makes 122. One proves nothing here: the 1,600 clients of a stopped region couldn't all connect, on 23b1e360 either.
That last script also needed a new layout, since all of an owner's regions now stop together. Of the scripts, 18 were run on one of the last builds, and the rest only on earlier ones.

## The check repeated on d6da7c3e

The last merges of the redesign had come after the check above, so it was repeated. The machine's load was 20 to 200 on 32 cores, so these runs judge answers and not deadlines. **Nothing was lost.**

| run | result |
| --- | --- |
| `scripts/audit --safety-only --tls --viewers 100 --objects 1500 --seed 1743120329`, with all 25 faults | All 17 results kept |
| The second client, 16 of its 37 runs: storms, drains, joins, rolling restarts, bad disks, failure domains, partitions and squeezes | Each missed deadlines. In the two with squeezes, near objects paused for over 5 s. One storm had **two answers that the client objected to**, and 15 sessions that lingered |
| 121 scripts of old bugs, leaving out those for C and C# | 116 passed, and one shows the known wait after a power cut. Four failed by themselves |

Both answers were `UNKNOWN_PARENT`, to a player who boarded while views were seconds late (seed 822321664). A player can't board what its view doesn't show, and both came while sets were still paused, after the client's own excuse for the storm had run out. That is the documented rule. The record wasn't kept, so we didn't see those two sets.
Three of the four scripts emptied the directory and expected the servers to fill it. They passed once they ran `meridian restore-directory`. The fourth finds no placement of the shape that it needs, and proves nothing.

## The check repeated with districts, rules and our own TLS records

The machine's load was 70 to 140 on 32 cores, and all these runs shared five of them. A cluster often had one core in all, and answers took up to three minutes. So every run that judges deadlines missed them, and none counts for that.

| new promise | checked from outside |
| --- | --- |
| Packed frames of the second format give exactly the accepted state | Every state. But the audit's decoder was changed along with the encoder, so it is no longer a second reading of the document |
| `exceeded`: owners, reserved fields, speeds and parcels | Only that a stranger's change is refused. The rest is the simulator's `--rules` |
| Featured objects, and less detail | No. Both are deadlines |
| Clients of 0.1.0 keep working | Its bench |

| commit | run | result |
| --- | --- | --- |
| 1e8e0063 | `scripts/audit --safety-only --tls --viewers 100 --objects 1500 --seed 2901551873` | **Failed. Three of five servers panicked, six times in all**, [as at full size](full-size.md). It ended after 12 faults with regions stopped, so 186 objects weren't read back |
| b5f3c9b8, with that fixed | The same, with all 25 faults: 1.8 million changes, 7.1 million states | Nothing lost. 35 false alarms, and all 17 results kept when the record was checked again with [one rule mended](test-changes.md#a-second-reading-since-d6da7c3e) |
| 1e8e0063 | 112 scripts of old bugs, without those that take over four minutes | 108 passed, and one shows the known wait after a power cut. Two couldn't reach a server or its status, for a cause that we didn't find, and passed on b5f3c9b8. The rush of handshakes failed its own control |
| 1e8e0063 | The second client's drains | No wrong answer |
| 1e8e0063 | Its joins (seed 3345779751) | **`lost` 96, `two_owners` 13 and more, not traced to the end** |
| b5f3c9b8 | The same | None of those. One event, and 8 sessions that lingered |
| both | Its dense storm (seed 2313867078) | 3 and 9 stale reads, one event each, one refusal, 7 and 15 sessions that lingered. The first ended unsettled, with three `diverged` |
| b5f3c9b8 | 0.1.0's bench with `--join`, over TLS: `churn` and `fleet`, with two kills each | No wrong answer in 354,000 changes and 4.4 million sightings |

- **The joins.** That run scanned the world before its changes had been answered, and had no record kept. Each sample that it printed is from the scan's last second, or of a toy whose holder's changes were never answered.
  The client allows for unanswered changes only to avatars, so its truth was probably wrong. But we don't know why two players' answers stopped, after a drain of 75 s.
- **The stale reads were false alarms**, in the run whose record we have. A crate came off as its vehicle was deleted, and the client dated that by a deletion of an earlier life. A later one fits each of the nine reads.
- **The refusal** was `UNKNOWN_PARENT`, for a parent whose creation had been refused. **Each event** reached a rider within a metre of its vehicle, which had moved on since. We traced those no further.
- **0.1.0's bench can't found a world on these servers** with `--server-binary`: it finds that none has come forward. We didn't trace that.

### TLS

We read the record layer against RFC 8446 and RFC 5246. A client's goodbye was never answered while its TCP stayed open, so Python's `unwrap()` waited until it timed out. The older code ignored it too. It now ends the stream.
An alert in the middle of a handshake message is now refused. A renegotiation doesn't succeed, as before, but now ends the connection.

OpenSSL 3.0 was served with all six ciphers, key updates, records padded to 16 kB, a retried hello and resumed sessions. So were Go, Chromium and HAProxy 2.6, each with both versions. Two new fuzzers found nothing in 300,000 inputs each.

## Those alarms, traced

### The joins lost nothing

We could not show from the first report that its `lost` was false, since it had no record. So we made a copy of the second client that, if it has to scan an unsettled world, judges the record as it then stands.
It then waits until every change is answered, scans again, and judges the same run by the same rules.

| 1e8e0063, seed 3345779751: a drain of one server in nine, with 0.6 cores for all | `lost` | `two_owners` | `wrong_state` | `flicker` | `diverged` |
| --- | --- | --- | --- | --- | --- |
| scanned with 870 changes unanswered | 65 | 7 | 1 | 2 | 363 |
| scanned once they were answered | 0 | 0 | 0 | 0 | 0 |

So the client takes a change that is made but not yet answered for a loss. The first run was scanned in the same state, though its 96 can't be matched one by one.
It took five attempts to starve a run enough and not too much: two stopped within two faults, and two settled in time.

One of those, the whole plan on 0e3fcdbf, reported `lost=1`. A rider's v535 came from its vehicle's deletion, sent at 126.07 s. The client gave it to an unanswered step off that vehicle, sent at 128.16 s, though v536 had been seen at 126.91 s.

**Another found a real fault.** With six servers and the clients on one core, two viewers got no Greeting for 40 s, and their avatars expired. An overload must never end an avatar.
A grace now begins again while most servers are slow, and a long line of callers is served from its end.

### Riders' events, and sessions that lingered

The client dates each version by when it was submitted, which is wrong by seconds in an overload. In all three records, the rider was aboard and within 2 m while the event was under way.

| the client thought that the rider | in fact |
| --- | --- |
| had been logged in elsewhere | That login was made over 2 s after it was submitted |
| was still 337 m from the vehicle's centre | A frame shows it at 0.9 m, five versions of the vehicle before the event |
| had not boarded | It boarded during the 4.7 s in which the event awaited its answer |

A session learns of a takeover from an answer, so it lingers for as long as answers take. The worst of 15 in the dense storm lingered for 41 s. Its next change waited 37 s for its answer, and the Close came with that.
The others took 2 to 9 s. No superseded change was made.

### 0.1.0's bench with these servers

A bench of 0.1.0 creates the world with its own code. That skips reports in a directory format that it doesn't know, and so finds no server. This release's bench has the servers' own program do it, and works with those of 0.1.0.
0.1.0's guides offer `--server-binary` for older servers, and say to upgrade the commands with the servers. So nothing was changed. To compare two releases, run the newer one's bench.

## The audit learns rules, calls and outfits

The audit had checked none of these. [Its page](../proof/audit/README.md) has the new load and the two new results, `Exceeded` and `WrongTalk`.
On 0e3fcdbf it found, nine times in one run, the known bug that a server which starts while region 0 is stopped knows no bans.

It raised one false alarm, as `FalseWatch`. After a long stop the lying viewer had counted so many quiet messages that it gave up in the millisecond in which it began to lie, before any Watch.
That count now starts afresh, so the lie is really told.

Its decoder had been changed along with the encoder, so it was written anew, for plain frames too, from [frames.md](../docs/reference/frames.md) and the old one's signatures.
It was written from the page as it stood, and then brought up to the final page. Three vectors failed. Two were changes to the format that we had overlooked, and that the page states.
The third gives property 64 a value of one byte. The page didn't list a garment that ends early among the errors.
