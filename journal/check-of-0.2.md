# The independent check of 0.2.0

[The last check](#the-last-check-on-1813026d) is at the end. Only two small changes to the servers came after it. It lost nothing and found no wrong answer. Some deadlines were missed.

## Method

The goals, the README, the changelog and the manual were compared with [the 128 promises of 0.1.0](verdicts.md). Most pages under `concepts`, `operating` and `start` were read whole, and those under `building` and `reference`
by their changes. Of `testing`, only the audit, the faults and the scoreboard were read. The servers' source was opened only to trace a finding or a doubtful sentence.

Then outside clients recorded what they sent and got, while real servers failed under load. *The outside checker* is the one of [the last check](check-of-promises.md). It has 240 players and 3,000 objects in most runs, and judges every pair.

**No deadline was judged.** The machine had 32 cores and a load of 75 to 195, and two or three runs shared four cores. The misses are listed all the same. *Void* means that the checker was itself too late to count them.
As a control, 0.1.0 missed 112 in `two-down` with those cores to itself, and raised no other alarm. That is too unlike the other runs to say whether 0.2.0 is any later. `lingered` is a deadline too, of 2 s.

## Findings

| finding | cause | outcome |
| --- | --- | --- |
| A viewer hears an event from beyond its radius, even with no fault: 20.1 m for 20, or a kilometre after a teleport. | The servers. The emitter was deleted and created again before the frame, and the event was judged by the new life's place, as if the viewer had come with it. That was within the rules while [a respawn](respawns.md) was a move. | Fixed in `view/src/earshot.rs`. A rider that was really in range still hears it. Only samples of these alarms were traced, but none came after the fix. |
| `restore-directory` fails in 7 ms if the directory has only just been started, as in the guide's recipe. | The command didn't wait. Its tests repeated it until it worked. | Fixed: it waits for up to 2.5 s. |
| In `storm`, a visible crate leaves six sets for 2.6 s, and comes back at the same version on the same parent. | The servers. Its attachment elsewhere waited in a stopped region, and was then refused. Its parent was alive, not hidden, and too small to be seen by itself. The goals let a child go only with a parent that is *deleted or hidden*. The servers, the guide and both of the project's checkers had added *out of sight*. | `processes-80ms` showed it again, in 13 sets. Fixed in dab6dd14, at [a price](bugs/d21-parent-stands-still-for-a-lost-child.md). |
| In `two-down-long`, a crate leaves six sets with no cause of its own. | The new cause, as promised: it was on its way to a stopped region, and left in the frame of its deleted parent. It entered again when the region ran. | The outside checker doesn't know that cause. |
| In `storm-dense`, 14 alarms about one rider. | The checker. The vehicle was deleted twice in 2 s, and it blamed the rider's detachment on the second deletion, which was sent 0.5 s after an answer had named that version. | With that deletion ruled out, the same record raises none of the 14. |
| In the last `processes-80ms`, a scan seems stale. | The checker, in the same way. It dated a crate's v28 by a deletion of its vehicle that ended by second 31. But viewers first saw v25 at 33.7, and v28 at 35.6, just after a later deletion. | Judged from the trace alone. The checker still raises it. |
| In `power-cut`, regions wait for the fifth server. | [A known limit](bugs/power-cut-waits-for-all.md). | Unchanged. |

Both fixes have a test that was seen to fail. Sentences that were mended: an operator's token was shown for `import`, two pages spoke of an emptied directory where a restore is meant, every open bug was said to have a test,
the table of faults lacked a year's jump of a clock and the bench's delays, and the limits didn't say that a player with a private layer keeps its set through a split.

## Runs

### The outside checker on d8724bd5

`directory` now runs `restore-directory` after it has emptied the directory. No other step, limit or load was changed.

| run | seed | changes | missed deadlines | other alarms |
| --- | --- | --- | --- | --- |
| disks | 2144440803 | 1.8M | 15,802 | 3 `wrong_event` |
| directory | 2286837250 | 3.3M | 255,799 | 5 `wrong_event`, 2 `unrecovered` |
| split | 3534588958 | 1.7M | 266,749 (void) | none |
| two-down | 2786285305 | 2.8M | 1,920,487 (void) | 1 `lingered`, 8 `wrong_event` |
| odd-faults | 932281464 | 1.8M | 160,655 | 2 `wrong_event` |
| storm-dense | 3393137567 | 1.5M | 28,459 (void) | 12 `wrong_state`, 1 `flicker`, 1 `wrong_answer`, 7 `wrong_event` |
| blackouts | 3087551325 | 1.8M | 2,216,632 (void) | 5 `lingered`, 18 `wrong_event` |
| planned | 3448493379 | 2.9M | 2,419,151 (void) | 1 `lingered`, 3 `wrong_event` |
| two-down-long | 4071290352 | 1.7M | 84,406 | 6 `flicker`, 1 `wrong_event` |
| partitions | 837442792 | 3.6M | 4,829,460 (void) | 9 `wrong_event` |
| storm | 3119791968 | 2.1M | 0 | 6 `flicker`, 5 `wrong_event` |
| processes | 1189894213 | 2.6M | 373,349 | 4 `wrong_event` |
| lost-old | 229596880 | 2.0M | 4,510 | 2 `wrong_event` |
| power-cut | 3269584282 | 2.5M | 137,658 | 1 `wrong_event`, 1 `stopped` |
| storm-lose | 3057219856 | 1.9M | 399 | 4 `wrong_event` |
| join-faults | 3552647822 | 1.3M | 7,111 | none |
| drain-faults | 2552641001 | 1.5M | 40,936 | 1 `wrong_event` |
| lost-empty | 3977658896 | 1.9M | 287,025 | 9 `wrong_event` |
| roll | 2363479740 | 2.0M | 71,479 | none |
| reconnects | 776996727 | 1.0M | 181 | none |
| racks | 130859733 | 1.6M | 117,447 | none |
| catchup | 541504939 | 1.7M | 1,307 | none |
| corrupt | 3827143995 | 0.5M | 3,763 | 4 `wrong_event`; 38 of 38 corruptions caught |

### On d8d02c16, with the two fixes

A run that was repeated kept its seed.

| run | seed | changes | missed deadlines | other alarms |
| --- | --- | --- | --- | --- |
| blackouts | 3087551325 | 1.4M | 263,195 (void) | none |
| disks | 2144440803 | 1.8M | 57,201 (void) | none |
| directory | 2286837250 | 1.6M | 954,904 (void) | none |
| two-down | 2786285305 | 2.8M | 391,777 (void) | none |
| calm | 2652606744 | 1.2M | 179 | none |
| corrupt | 3827143995 | 0.5M | 4,321 | none; 38 of 38 corruptions caught |
| storm-dense | 3393137567 | 1.2M | 17 | none |
| split | 3534588958 | 1.6M | 1,950 | none |
| planned | 3448493379 | 1.6M | 977 | none |
| reconnects | 776996727 | 1.0M | 26,536 | none |
| processes-80ms | 121161380 | 2.5M | 69,010 | 13 `flicker` |
| disks-120ms | 1994622974 | 2.8M | 275,764 | none |
| slow-disk-kill | 2542746115 | 2.0M | 34,453 | none |
| bad-disks | 598358130 | 2.9M | 4,819 | none |

### On a merge of 98ddb56b and 6f6cef55

That has the narrower cause for a leave, and the fixes from the checks of [views](breaking-views-and-leases.md) and of [the identity](identity-check.md). A seed repeats the moves, but not the timing.

| run | seed | changes | missed deadlines | other alarms |
| --- | --- | --- | --- | --- |
| two-down-long | 4071290352 | 1.6M | 13,866 | none |
| disks | 2144440803 | 1.7M | 67,179 (void) | none |
| blackouts | 3087551325 | 1.9M | 1,846,193 (void) | 2 `lingered` |
| directory | 2286837250 | 1.6M | 236,828 | none |
| processes-80ms | 121161380 | 2.5M | 1,908,362 (void) | 1 `stale_read` |
| storm | 3119791968 | 2.8M | 514,028 | none |
| lost-old | 229596880 | 2.0M | 117,689 | none |
| storm-dense | 3393137567 | 1.2M | 0 | none |
| split | 3534588958 | 1.7M | 30 | none |

There was no time for `starved`, `squeezed`, `two-slow`, `partitions-120ms`, `planned-80ms`, `planned-loose-120ms`, `calm-120ms`, `calm-loose` or `calm-loose-120ms` on any commit.

### Others

| run | on | result |
| --- | --- | --- |
| The audit with `--safety-only`: one fault of each of 25 kinds, seed 1593353079 | d8724bd5 | All 17 results kept, in 5.4M changes. |
| The same with TLS, one founder, six servers in three domains, and the five faults that bring old things back; seed 3900272306 | d8d02c16 | All kept, in 1.3M changes. |
| That again; seed 3840393966 | the merge | All kept, in 1.3M changes. |
| New: 101 exports among 67,488 recorded replacements, attachments and handoffs, with 24 kills, 12 pauses and 16 jumps of a clock | d8724bd5 | Each had an instant after all that it holds was sent, and before all that it lacks was acknowledged. None failed, and the slowest took 11 s. An import gave back every field. The check caught 100 of 100 blends of two exports. |
| New: eight power cuts under writes, each with a flipped bit in all five logs, and 512 random bytes in one | d8724bd5 | Nothing acknowledged was lost, and all regions ran by themselves. `salvage` read the damaged logs, and named the regions that had lost changes. |
| New: five revocations within 80 ms after a split of seven servers | d8724bd5 | The last new secret came 20 to 202 ms after the acknowledgement. The old one stayed in the set until the split ended. |
| 26 scripts of earlier bugs: drills, stray folders, late mounts, an early upgrade, parents, respawns, remounts, clocks, exports and damaged logs | d8724bd5 | All pass. |
| 11 more: events, old directories and forced recoveries. Three of them now run `restore-directory --without-missing` after they empty the directory | d8d02c16 | All pass. |
| The manual: `cargo install --locked --git`, the packed TypeScript SDK with the README's client, and the C example | d8d02c16, but the two SDKs a little earlier | Each works as written. |
| The drill's recipe, twice, beside `meridian up` and one writer | both | The drill's export had the objects from before the copy. The live world kept all its 445 and 452, and its slowest write took 51 ms. |

The audit was built for release and started directly, and not through `scripts/audit`.

## Verdicts

*Held* means that no run above broke it, which is no proof. A promise that is not listed has not changed.

| | changed promise | verdict |
| --- | --- | --- |
| P19 | A damaged log keeps each copy that has lost nothing. A region with two sound copies loses nothing, and runs by itself. | Held. |
| P30, P67 | A leave has one new cause: a lost child goes with its deleted or hidden parent. | **Broken** by a wider cause, fixed, and then held. It had shown in only two runs, so that is weak evidence. |
| P58 | A superseded session's requests are no longer taken once its server knows. | No superseded change was made. The 2 s were missed nine times, all in void runs. |
| P82 | An event goes only to viewers in range, and a respawn is another object. | **Broken**, fixed, and then held. |
| P88 | A subscriber may miss the event of an ancestor from outside its area. | No event came early. What is owed is a deadline. |
| P100 | With the directory lost the world runs on, and one command restores it. Servers no longer do so unasked. | **Broken** by the race, fixed, and then held under load. |
| P101 | An export is the world at one instant, whatever the clocks say. | Held. |
| P111 | Every viewer is sent extras and events, whatever features it names. | Not checked: these clients name them. |
| P117 | A folder is converted only once its cluster has accepted the release. Every earlier format opens. | Held for a folder of 0.1.0. Older ones were not checked. |
| P118 | An import gives back every place and layer. | Held. |
| P119 | `salvage` reads all that is sound in a damaged log. | It ran on each. That it left nothing out was not checked. |

| | new promise | verdict |
| --- | --- | --- |
| P129 | Copies of folders, with the same secret and names, never link to the live world. | Held with an empty directory. A copied directory was not checked. |
| P130 | A stray, tested, forked or old folder halts alone, keeps its data, and shows in the metrics. | Held in the scripts. The alerts were only read. |
| P131 | A server with the wrong directory halts. Servers whose volumes were mounted late can return. | Held in the scripts. |
| P132 | A deleted or hidden parent always leaves, and can be deleted beside a stopped region. | Held under load, and in the scripts. |
| P133 | An id that is deleted and created again leaves and enters. | Held in its script, and seen under load. |
| P134 | A view of a private layer gets frames for at most 300 ms without its region's word. | Held on seven servers. 256 and 1,000 were not checked. |
| P135 | A wrong clock ends no session, lifts no cap, and doesn't freeze the stamps. | Held for sessions, caps, expiry and exports. The metric of feed lag was not read. |
| P136 | `logOut()` before the connection sends no login. The SDKs outlast a sleep. | Held in the scripts. |
| P137 | WebSocket close codes tell the cause, and a token's times may have fractions. `--version` names the formats. | Held. |
| P138 | An export or a drill costs the live world no deadline. | Not judged. |
| P139 | A failed export replaces no file. An import takes files as people save them. Four million objects take under 200 MB. | Not checked. |
| P140 | On 64 servers a new disk delays no other write, and a restart of all pauses for under 5 s. 1,000 servers fit into etcd's defaults. | Not checked. |
| P141 | Damaged small files are mended from spares. `OVER_LIMIT` names its cap. A plain release build of the C library starts. An untrusted certificate fails at once. | Not checked. |

## Repeated on the servers of 738783b4

These ran beside the project's tests, so the cores were often full, and there was no control.

| outside run | seed | result |
| --- | --- | --- |
| `storm` | 1015537082 | wrong_event=1 |
| `odd-faults` | 4186787022 | late=5484 leaked=4182 stale=27216 refused=23070 missed_event=787 late_event=932 |
| `bad-disks` | 4000664883 | late=1 |
| `partitions` | 1030811330 | late=118 leaked=149 stale=1263 late_event=20 |
| `processes` | 2898655806 | leaked=3 stale=3 |
| `blackouts` | 2497816150 | held |
| `two-down` | 2904596067 | held |
| `disks` | 309541994 | held |
| `split` | 3510653647 | held |
| `directory` | 1886941927 | held |
| `planned` | 2681189822 | late=24 leaked=19 stale=1265 late_event=28 |
| `calm` | 3996755716 | held |
| `reconnects` | 2527334302 | held |

- The `wrong_event` is of a rider who stood 1.6 m from an event with a radius of 10 m, so it looks like the checker's known false alarm for riders. An earlier one (`directory`, seed 3216124372) is not settled.
- Nearly all misses of `odd-faults` came with its two slow links, which is an open bug. Those of `planned` and `partitions` came in seconds with no core to spare. The few of the other runs were not traced.

**Of 124 scripted cases, 114 pass unchanged.** Three that empty the directory pass once they run `restore-directory`. Seven show open bugs: two crashes in rolling restarts, a slow network, a narrow link, a slow reader, a rush of handshakes, and the wait after a power cut.

**14,000 new hostile seeds gave no wrong answer**, where the goal is 50,000. Half were busy docks, and half of each kind had `--links internet`. 4 missed a deadline, and were not traced:
6400008567, and with those links 791007676, 791007856 and 6500009015. In the last, a session was ended as `AVATAR_GONE` in a storm. 791007676 fails in 0.1.0 too, and 791007856 does not.

**The fleet's cost didn't show at a smaller size.** In three pairs of `fleet --scale 0.3 --servers 3 --seconds 10`, 0.1.0 took 2.36, 2.36 and 2.38 cores, and these servers 2.39, 2.31 and 2.39. Their first run missed deadlines beside a build.

**A guess about the third more packets between servers:** with the dial back, two servers may each send on a different connection, so that acknowledgements no longer ride with data. It has not been tested.

## The last check, on 1813026d

Each run that judges deadlines had four cores, and its disks in memory. The scripts shared eight, but for three that had four to themselves.
The outside checker runs `restore-directory` in `directory`, and keeps the record of every run with an alarm. Its rules are unchanged.

### Promise by promise

*Held* means that no run broke it, which is no proof.

| promise | checked by | verdict |
| --- | --- | --- |
| `lost`, `two_owners`, `replayed` | both | Held in 70 million changes. One false alarm |
| `order`, `stream`, `diverged` | both | Held |
| `wrong_state`, for plain and packed frames, and outfits | both; packed frames and outfits only by the audit's own decoder | Held. One false alarm |
| `flicker` | both | Held. One false alarm, and one lost child that left with its deleted parent, as it may |
| Answers, reads, closes, events and hidden layers | both | Held. One false alarm |
| `exceeded`: owners, reserved fields, a speed of 0, a parcel | the audit | Held, in 4,400 changes that were allowed and over 1,000 that were refused |
| A ban ends sessions within 2 s, and no server forgets it | the audit | Held. It was broken on 0e3fcdbf |
| Calls and messages arrive at most once, in order, and as their outcomes say | the audit | Held in 15,000 calls |
| An export is one instant. A drill can't reach the live world. Retries last for ten minutes | scripts | Held |
| A cluster recovers by itself | both | Held, but for [the known wait after a power cut](bugs/power-cut-waits-for-all.md) |
| Deadlines hold again 5 s after a fault | the audit | Held through all 25 faults. The last excuse was needed after 1.9 s |
| `late`, `leaked`, `stale`, for players nearby | the outside checker | **Missed** twice in each of two runs, and in a third as the checker itself stalled |
| The same, for players 80 to 120 ms away | the outside checker | **Missed in six runs of seven** |
| A drain misses no deadline | both | Held for players nearby. **Missed** at 80 ms, when two servers of five were drained together |
| `refused` | both | Held |
| Near objects never pause for over 5 s in an overload | the outside checker | **Missed** in two runs of three: [an open bug](bugs/d3-overload-freezes-near-objects.md) |
| An overload ends no avatar | the outside checker | Held in those three. The run on one core that [once broke it](independent-check.md#those-alarms-traced) was not repeated on this commit |
| Featured objects, less detail, speeds above 0, what is carried onto a parcel, an area's restore | neither | Not checked from outside |

### The audit

All three runs had `--tls --viewers 100 --objects 1500`.

| run | seed | result |
| --- | --- | --- |
| All 25 faults: 1.9 million changes | 4181503086 | All 19 results that must always hold, and all 8 deadlines |
| One founder, six servers in three domains, and the five faults that bring old things back | 2810883846 | All 19. Deadlines were not judged |
| `--crowd 1500 --fans 60`, with a kill, a pause and a wipe: 20 million predicted updates | 1815334788 | The same |

### The outside checker

All 37 plans ran. These 25 raised no alarm, and `corrupt` caught all its 38 corruptions: `join-faults` (589781471), `disks` (521601124), `processes` (3580266751), `blackouts` (263759400), `planned` (2651020643), `partitions` (364709445), `storm` (1770871762), `two-down` (4274673201), `directory` (2651885801), `calm` (1396845461), `corrupt` (3005061269), `drain-faults` (667195970), `roll` (90720538), `lost-old` (4284213889), `lost-empty` (3283102669), `calm-120ms` (2989090418), `storm-lose` (2769264991), `racks` (449115696), `reconnects` (1261849896), `bad-disks` (2500908528), `catchup` (2010177156), `two-slow` (2235561183), `two-down-long` (1403891214), `slow-disk-kill` (3995115867), `calm-loose` (2402055859).

| run | seed | alarms | what the record shows |
| --- | --- | --- | --- |
| `storm-dense` | 836696590 | `lost` 1, `wrong_state` 314, and 128 others | **False.** Every traced one is about one crate. It was hung on a vehicle as that was deleted, created again, and deleted with its children. The checker took it to have gone with the second life. Its place fits only a ride on the first, whose plain deletion let it off |
| `processes-80ms` | 3758456439 | `flicker` 6, `stale` 2 | With two servers down, a lost child left in the frame of its deleted parent. Another parent stood still for 2.7 s and then left with a child, which fits [D21](bugs/d21-parent-stands-still-for-a-lost-child.md) |
| `planned-80ms` | 1837669113 | 26,190 misses | **The servers.** All came within 2 s of draining two servers together. The worst was 851 ms, with cores to spare. The cause was not found |
| `squeezed`, `starved` | 3488346799, 3724313236 | `paused` 467 and 62 | For up to 16.8 and 8.4 s |
| `disks-120ms` | 2288367590 | 9,746 misses | 9,312 came as the checker stalled for 148 ms. The other 434, of up to 321 ms, were not traced |
| `planned-loose-120ms` | 2399492634 | 775 misses | Up to 329 ms. All but 22 came as the checker stalled |
| `calm-loose-120ms`, `partitions-120ms` | 2245458330, 2405029952 | 9 and 5 misses | At most 10 ms late, in one second each |
| `split` | 1227712576 | `late` 2 | A nested part took 307 ms to create, as the split healed |
| `odd-faults` | 801187835 | `stale` 2 | A crate was 2.3 s old while links kept being reset. Not traced |
| `power-cut` | 1250736740 | `stopped`, and 2,373 misses | The known wait. The misses came as the checker stalled for 128 ms, on other cores that were shared. A first run has no verdict, since an addition of ours to the checker ran out of memory |

We played the drains of `planned-80ms` three more times, beside two runs of 0.1.0. The machine was full by then, so all five missed many deadlines, and say nothing about which release is later.
Later, with four cores to itself for each run, 0.1.0 held twice. 1813026d held once, and had 3 `stale` once. So the burst of misses has been seen in only one run of three.

Four plans also ran on a slightly earlier build, on busy cores. They missed deadlines, and `two-slow` (1960837880) reported `lost=1`. That was [the known false alarm](independent-check.md#the-joins-lost-nothing) about a rider whose vehicle is deleted.

### Scripts of old bugs

**118 of 123 pass unchanged**, with the six that wait out the retry limit, and the rush of handshakes. The C library was from a slightly earlier commit.

- `flipped_ledger_spreads`, `later_recovery_overruled` and `stale_ledger_reuses_id` empty the directory. They pass once they run `restore-directory --without-missing`.
- `power_cut_waits_for_all` shows the known wait.
- `stopped_region_starves_new_views` finds no placement of the shape that it needs, and proves nothing.

A rehearsal ran five scripts at a time on four busy cores, with an earlier build. Three scripts then missed their times. In a fourth, `every_close_is_normal`, the server never listened. Its log was not kept, and other tests were taking ports in that range.

### As a new user

These followed the manual, outside the checkout, with the packed TypeScript SDK. All worked.

- `meridian up`, the README's client, and all 16 other JavaScript programs of the guides for building a game.
- Six servers with TLS and tokens, and a small game of coins with calls, a reserved score and a parcel, while a server was killed.
- A restore drill beside that cluster. Its export was the live one, byte for byte.
- An upgrade of three servers from 0.1.0, with 400 objects. The exports before and after had the same objects, and 0.1.0's SDK went on working.

`cargo install --locked --git` worked on 274daa6a, which is before the allocator changed. It was not repeated.

### Fresh seeds

The simulator played 9,400 new seeds on 1813026d, about equally many of five kinds: plain, `--hostile`, `--hostile --links internet`, `--rules`, and those with rationing. The goal was 100,000. Six failed.

| seed | what happened |
| --- | --- |
| `263400021 --hostile --links internet` | **A wrong answer:** [an event was heard beyond its radius](events.md#an-event-from-beyond-a-mirrors-reach). 7653ea51 fixes it |
| `263400737 --hostile --links internet` | A change was refused as `UNAVAILABLE` just as its regions came back from a stop of about 10 s, and the simulator saw no cause. 0.1.0 fails this seed too. We have not settled whether the refusal or the alarm is wrong |
| `263400575 --hostile --links internet`, 10000000000300124, 10000000000300251, 10000000000301375 | Each only missed deadlines. None was traced |

The servers' other change since 1813026d is [the bound on a crowd's team](full-size.md#what-the-next-try-should-do), which alters nothing on 33 servers or fewer.

### With both changes

2f53e54f has the servers as they are released. It was built in a fresh clone, where the demo ran. The audit kept all 19 results and all 8 deadlines through its 25 faults.

The simulator played 11,600 more seeds of the same five kinds. Ten failed, and **none of those is fixed**. Each verdict rests on reading the seed's record or log, and no test confirms it.

| seed, with `--hostile` | alarm | what the record shows |
| --- | --- | --- |
| `263405739 --links internet` | a false refusal | **The servers.** A holder's two resent changes got `NOT_IN_CONTROL` in its own term. They were numbered between two changes that were rightly refused so, and one receipt stands for such a whole run. They never took effect, and the true code was `UNAVAILABLE`. The receipt can't tell them from changes that named a term too early |
| `263405455 --links internet` | a false refusal | **Not settled.** During a forced recovery, a player was `FORBIDDEN` a layer that its token has. Another session had its avatar for a moment |
| 5400705761 | `flicker` | **Not settled.** 3.7 s into a split, a child left a subscriber's set just after its former parent was deleted and created again. That looks like a lost child, which may leave |
| `263406323 --links internet` | `flicker` | Probably false. The object was deleted and created again within one entry, and a later forced recovery hid that deletion from the checker |
| 5400705458 | never came to rest | A region was moving back to servers that had rested, and finished a second after the limit |

The other five only missed deadlines: 10000000000304043, 10000000000304759, and with `--hostile --links internet` 263405299, 263405991 and 263406134.
