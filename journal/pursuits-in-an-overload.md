# Work across regions in an overload

## Problem

In [D3](bugs/d3-overload-freezes-near-objects.md) the worst pauses on real processes were of objects that were being attached, or kept crossing borders. A model-run review of 0.3.0 guessed that fixed timeouts had their visits made in vain again and again.
Excursions and pledges have since had their time stretched. This entry looks at every other timeout on those paths.

## How we knew

The independent check's `squeeze20` puts five servers and 60 busy loops on one core. We ran it with each gateway logging its round trips, misses and lost flights. The machine was otherwise full, so the figures are rough.

| in 20 s of that | |
| --- | --- |
| the servers' CPU, together | 0.19 cores |
| a step of the busiest front | 1.3 s on average, and up to 2.6 s |
| a batch's round trip from there, even for plain moves | mostly 4 to 7 s |
| the stretch of timeouts | 4 to 8 times |
| flights that were given up | 2,766, nine in ten of them pursuits |

**So a visit had time enough, but pursuits were made in vain.** Every pursuit was given up whenever any region changed owner, or once it was overdue by a patience that had yet to stretch. Its answer was then thrown away,
and the change began again where its object had been long before, which cost two more round trips. One object's pursuits were given up four times, and it stood still for all 20 s.

## Each timeout

| timeout | in an overload | now |
| --- | --- | --- |
| a pursuit's | It lost the answer, as above. | The pursuit is repeated under its number, and the first answer counts. It is given up only while some region has no owner. |
| an excursion's 2 s | It stretches with the median load, so not for one slow region. | After a visit in vain it is at least two of the round trips that the change has just met. |
| a player's summons, 120 ms | No visit is so quick, so a player could never board a vehicle that kept crossing borders. | While timeouts are stretched it lasts six round trips. It ends with the change. |
| a handoff's | It only repeats, and backs off. | Unchanged. |
| a pledge's 3 s | It stretches with the median load. A deal through one slow front is refused, and not tried again. | Unchanged. Going by the front's own load would let a slow front that dies block fields for 24 s. |
| a session's lease | It covers a change by when that came, however late the touch is answered. | Unchanged. |
| a login's, and the wait for a view's word | They go by the stretched clock. The first doesn't run while a login is on its way. | Unchanged. |

The tests are in `gateway/src/tests/pursuits.rs`.

## What it gained, and what failed

**None of this shortened the worst pause on real processes.** Four builds ran `squeeze20` side by side, once each. Some viewer went 13 to 17 s without a frame in each, and that hides all else.

| build | pauses over 5 s | the longest, in s |
| --- | --- | --- |
| before | 952 | 22.5 |
| the changes above, and the first two rules below | 1,004 | 20.2 |
| and the third | 953 | 21.0 |
| and the fourth | 959 | 19.5 |

We then added to 16 squeezed cities of the simulator a shuttle that crosses a border every 100 ms, a crate that is hung on it, and a rider that another service moves. Each cell is the mean of the cities' slowest answers, in ms.

| rule | shuttle | crate | rider |
| --- | --- | --- | --- |
| none, and pursuits are given up | 547 | 1,179 | 776 |
| the first three below | 611 | 1,160 | 704 |
| without following answers up between the steps of a slow front | 631 | 1,215 | 709 |
| without passing every pursuit on by its first region's pointer, with no commit | 619 | 1,202 | 823 |
| without sending a change as a pursuit from the start, if others move its object | 684 | 1,289 | 750 |
| with a flush before a slow step reads its clients too | 609 | 1,172 | 655 |

That is noise, so none of the four rules was kept.

## What is left

Of 1,500 seeds from `962000000 --overload`, five paused for over 5 s, and we traced four: 962000423, 962000455, 962000603 and 962000772. None meets a timeout. All servers have 12 or 13% of their CPU, which is about 50 ms a second.
By the simulator's prices, a round of a server with a service and eight viewers costs about 105 ms: 52 for frames, and the rest for one change to each object. Answers to merged moves take 9 ms a second besides. So a round lasts 2.5 s.
An object that keeps moving pauses for one round. One that begins to move waits a round for its writer's turn and another for its viewer's, which is the 5 s with nothing to spare.
