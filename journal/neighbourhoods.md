# Neighbours share their turn, and their predictors

## Problem

An update took 11.4 bytes in the city, of which under 4 are noise, and bytes cost far more than cores.
[Predicted updates](predicted-updates.md) need a predictor for each object and each client. Moving one on takes 30 to 75 ns, so a crowd's
950 updates a frame would take 40 µs if each viewer had its own. Viewers must share them, and so must take their turns together.

Outfits were the second problem. Each viewer walked over every child in its set to add its ancestors, and a dressed concert's frame took 136 µs, against 20.

## Options

| | why not |
| --- | --- |
| Predictors for each viewer | See above. They would also take 0.5 MB for each fan. |
| Predictors for each server and phase, in the order of keys | A viewer could cross cells and keep its lists. But each frame's wants would need sorting, and every mover would be encoded five times a tick, wanted or not. Not built. |
| Predictors for each neighbourhood, with a mask for each viewer as before | A crowd's near list is 240 bits in 470 words, which each viewer would have to walk in order. Not built. |
| A second engine for arriving viewers | Two copies of the rule, of rationing and of ancestors. |
| **One engine, with a word for each object and a bit for each of 64 viewers** | Chosen. |

## Choice

- A **neighbourhood** is up to 256 viewers of one cell with one turn in the tick, or 128 in a crowd. It is one job, and owns the predictors.
- A **row** is 64 of them. It has a word for each candidate, for what is seen and for what is owed. Two rows swap viewers who are nearer to each other's, and no client notices.
- **A viewer still owns its set**, as a mask that is told only the flips. Admission, events and exports read that, and did not change.
  So a viewer can miss a turn or join any row for the price of one comparison, and a **guest** is just a row of one.
- **Nothing but a list's turns touches a predictor.** A client that has had every turn *follows* the list, and any other has it emptied. Deletions, respawns, new parents,
  layers and new views then need no rule of their own. New data and a version that goes back are sent as plain records first.
- A viewer that has missed a turn gets plain records for three ticks. A list that is mostly insertions rests for 10 s, which bounds the cost of a crowd on one spot.
  One near set for the whole group would not keep the promise there, since each viewer's nearest 200 are different ones among thousands.
- Each rationed viewer keeps its own hand, and takes the neighbourhood's turns when those keep its promise. A lot that is overdue all the same goes as plain records.
- A cell's list serves a margin of 1.6 m, so a walker changes neighbourhood between two turns, and one who sways on an edge doesn't change at all.
- A child is *sheltered* if it can be seen only from where its parent is. Only the others are walked. Any object is registered again only when it leaves a tile of 1 m.

[Districts](districts.md) later took over the predictors, and rows became the jobs.

## Roofline

For a concert's frame on one core, with everything in the cache: 950 symbols to join at 1.3 ns, 150 tests of 64 seats at 8 ns, 30 changes to encode at 30 ns,
70 wanted objects at 10 ns, 30 enters and leaves at 30 ns, and a cell's 50,000 candidates sifted twice for each row. That is about 6 µs. A city's frame comes to about 2.

The engine is far from that. The profile has most of the rest in waits for memory: a row of a crowd touches over 2 MB, in arrays of which it uses one word in ten,
and each encoded change reads an entry of 128 bytes from a page of its own.

## Result

**The bytes fell by half or more, and a frame became half as dear again, unless the crowd is dressed.** `meridian-benchmarks view` on quiet cores of an EPYC, with the old engine (6866aeb2) and the new (2d3d7337) in turn.
Each figure is the median of three runs, with their range. The workloads ran side by side.

| workload | old, µs a frame | new | old, bytes an update | new |
| --- | --- | --- | --- | --- |
| `city --wobble 20 --side 4 --servers 4` | 4.0 (3.3–4.2) | 6.4 (6.4–6.6) | 11.45 | 4.51 |
| `quiet --side 3 --servers 2` | 2.0 (1.8–2.0) | 2.9 (2.8–4.3) | 7.97 | 1.54 |
| `concert --wobble 20 --servers 16 --only 3` | 17.6 (17.1–18.9) | 27.1 (26.7–27.3) | 12.01 | 6.33 |
| the same with `--lanes avx2` | | 26.7 (26.6–26.8) | | |
| the same with `--lanes portable` | | 56 (54–60) | | |
| `concert --wobble 20 --outfits 10 --servers 24 --only 4` | 119 (117–130) | 57 (55–62) | 12.91 | 6.88 |
| `crowd-spot --wobble 20 --servers 1 --viewers 600` | 19.6 (16.4–20.7) | 29.4 (29.0–29.8) | 11.04 | 6.37 |

Taking in the dressed concert's changes took 0.10 cores a server, against 0.14. In `meridian-benchmarks index city --side 4` a tick of the index alone took 7.4 ms and 31 MB,
against 6.2 ms and 24 MB before, and 19 ms for the point grid that keeps no sets. So a word for each object is no faster than masks by itself. It is what lets 64 viewers share a script.
AVX2 is as fast as AVX-512, which also says that memory is the limit.

## Each change's gain

`meridian-benchmarks view`, in single runs on a machine at a load of 50 to 100, where the same run differed by 40%. Bytes are exact. Trust the times only as a guide.

| change | city, µs a frame | a patch of the concert |
| --- | --- | --- |
| the old engine, with plain frames | 4.7 to 5.8 | 22 to 29 |
| the new one as first built | 31 | 180 |
| closures that can be called only once, so that SIMD is inlined | 9 to 11 | 42 to 59 |
| whole blocks compared and counted with AVX-512, and scripts composed without branches | no gain that showed | no gain that showed |
| keys dealt into lots 16 at a time, and no copy of the debts | 9.1 | 34 to 49 |
| cells of 131 m, where they are 65, not kept | 6.9 | 32, beside 34 |
| cells of 262 m, not kept | 6.6 | not run |

Cells of 131 m are in commit 9b23d99d. Larger cells used to lose because every viewer walked their longer masks, and now they gain in a city.
They lost again to the length of a job. With neighbourhoods of 512, real concerts missed their deadlines while no thread was busy, since one job took 20 to 50 ms.
A crowd's neighbourhoods now have 128, and each of those spreads over its whole cell. So the cell must be small, or a row would test nearly every candidate.

| bytes an update | plain | packed |
| --- | --- | --- |
| `city` | 7.56 | 1.47 |
| `city --wobble 20` | 11.4 | 4.54 |
| `city --motion human` | 12.9 | 5.98 |
| `quiet` | 8.03 | 1.56 |
| `concert --wobble 20` | 12.0 | 6.0 to 6.8, by the patch |
| the same with `--outfits 10` | 12.9 | 6.9 to 7.3 |

These count frames alone, without notices. In a crowd three quarters of the bytes are for distant objects, and one in eleven of their symbols is an insertion, which costs three changes.

## Wrong guesses

- We expected the first build to be faster than the old engine. A closure that could be called many times went through a shim that was not inlined, so each SIMD instruction was a call.
- We meant to encode an enter once for a row. But an object crosses one viewer's boundary at a time, so there is nothing to share but at a login.
- We took the misses of the branch predictor for the cost of composing. It was the misses of the cache.
- Sparing a copy of the debts left a respawned object owed to a guest, which then got one version twice. The property test of neighbours caught that before it was merged.
- A walker whose changes came two at a time counted as riding, which was harmless while that only shortened one tick. Now it would change neighbourhood, so the stride is measured for each change.
- We held that a leave needs no rule, since an entry may outlive its object's stay. But a crowd's list has a turn only every 1.6 s, and in that time a viewer can take a coarser threshold and drop it again.
  Its set is then filled by a run of frames, whose first had symbols for objects that only a later one brought, and the client refused it. Such a viewer now starts its lists again.
  Sending the turns in the run's last frame would have kept the lists, but the nearest objects and the avatar would have waited for the whole run.
- We held that layers need no rule either. But a predictor is shared, so an object that came off a private layer was inserted with the speed that it had had there. It took [two fixes](hidden-objects.md#what-shared-encodings-remember).

## Not done

- A viewer with a lowered budget, or one that spends its budget, gets its distant objects as plain records, since its hand goes at a pace of its own.
- Phases are dealt by arrival and not by place, so a row's box is five times the area that it could be.
