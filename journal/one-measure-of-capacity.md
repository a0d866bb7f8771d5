# One measure of capacity, with slack

[The balancer's page](../crates/balancer/README.md#crowds) has the rules. Each figure here is one run, on 32 cores, with `--tls --wobble 20`. The runs on real processes also had the paced moves and the cheaper first frames as far as those had come, so **no gain below is this change's alone** unless it says so.

## Problem

- A server that lagged gave away all of its views and regions for 30 s. [On 256 robbed machines](the-full-size-again.md) that moved 120,000 views.
- Logins were refused by time, and helpers recruited by seats. A team could be a fifth over its seats while 244 servers stood idle, and had no room for a death.
- Rules calmed each other: a stand-in's cap, three kinds of `Slack`, two kinds of `Room`, a doubling for a line of logins, and three bars for lagging. All of those are gone.

## The design

**Only a server says how many seats it has.** A robbed one that keeps up loses only empty seats. One that is short of time keeps those that its load shows it can serve. The planner that shares crowds then moves the rest, mostly to the standby.
**A large team has seats for its largest member's death**, and a margin of 10 to 50%. **A rush is let in by its team's load.**

We had meant seats to be the rating times the share of CPU, and nothing else. That fails both ways. Under a quota the share depends on the work, and looks whole as soon as some has gone. And a light server that was stopped for 65% of the time had 80% withheld, at a load of 35.

## A third of 16 servers lose CPU

    meridian bench city --servers 16 --tls --wobble 20 --seconds 18 --faults PLAN

| the fault | build | found slow | views moved, of 18,750 | verdict; the trouble |
| --- | --- | --- | --- | --- |
| `steal-third`: each core for 70% of the time | this | none | 3 | **clean** |
| | two drafts, for 10 s each | none | none for it | no miss in those 10 s. Later in the second run other work stalled all 16 servers for 5 s, and two were found slow |
| The same for 35% of the time | a draft | none | about 400 | 275 misses, mostly at one server whose load wavered about 90. That is why the bar is 85, with a hysteresis |
| `slow-third`: 70% of the CPU that they were *using* | before | 4 | about 4,600 | clean; 2.6 s |
| | a draft | 3 | about 5,400 | 1 miss, at the edge of sight; 3.4 s |
| | a draft with a later verdict | 3 | about 5,400 | clean; 4.8 s |

**`slow-third` has no valid run on the last build.** Two tries of it, and two of `steal-third`, shared the machine with other work that kept it 88 to 99% busy. All four were late throughout, from before their faults, and moved at most 160 views.
The counts are from each server's viewers. The bench's own count of moved views is far lower when a server is found slow.

**A tenth of the views is out of reach under `slow-third`.** A server with 1,079 views used 446 millicores, and 290 with 135. So one that must do with 312 keeps a quarter of its views. Even the cheapest way, to empty two of the five, moves about 15%.
To end views also costs the giver time: its load rose from 160 to over 350 as they left. So we took the later verdict out again, and such a server is still found slow if its peers have room.

In the simulator a third of nine servers at 70% of each core move no view and miss no deadline. On 256 simulated servers the same theft moves under 1% of the views, and the run is clean. [That story's servers have much room](test-changes.md#what-a-later-reader-found-without-a-row), so it shows little.
With the quota in six such cities, all recover and four are clean. In the other two the misses go on past 5 s. In the one that we traced, the first helper was an idle server on the same quota.
Of 240 fresh overload seeds the same two fail before and after. The longest pause after one machine's failure rose from 2.8 s to 3.8, since a server now tries fewer views first.

## 2,000 logins a second

    meridian bench concert --servers 8 --tls --wobble 20 --seconds 15 --fan-logins-per-s 2000 --give-up

| the door | got in, in 10 s | misses of those who were in |
| --- | --- | --- |
| 0.3.0: no room, and a quarter of the steps overrun | 11,348 | 5,131 |
| **Any free seat**, up to a load of 85 | 15,565 | **352,744** |
| A share that falls from all to none between mean loads of 50 and 64 | 12,334 | none |
| The same, with cheaper first frames | 14,345 | none |

**Seats alone were a wrong guess.** A rush costs by its rate. At 10,500 fans it made the load 72, where 15,500 who had settled made 45. Overruns went from 2% to 63% as the load went from 57 to 72, within two seconds, so a door that waits for them shuts too late.

A refusal still costs a handshake, since only the Hello tells a login from a return. Those who are refused are now asked back one after another, within 2 s, and not all after 0.4 s. **That is not measured**, since these bots give up.

## A death

    meridian bench concert --servers 8 --tls --wobble 20 --seconds 18 --faults kill-crowd

A restarted server looked empty, and all the others looked swamped or behind, so it got a third to four fifths of the next dead server's fans. Members are now passed over only if they stand out from their team, and an empty one inherits at most a double share.
It then got 740 of 3,200, where a draft without that gave it 1,260 of 3,400. That run was clean, with troubles of 2.8 and 4.1 s. Eight servers have no room for slack, so only the simulator shows that: on 16 servers every survivor is within its seats, and on 256 the concert is clean with at most 24 helpers.

## The steady crowd's moves

We had taken 100 to 280 moves a second for a fault of the steady state. They were the sorting of the set-up's rush, in which 4,500 fans had opened outside their patches, and took 15 s. With the paced door it is over sooner.
In the last two seconds before the first kill about 30 views a second asked to move, and in a settled crowd of 15,500 about 10. An owner with cores to spare no longer pays seats for its commits: its load was no higher than a helper's, and each change of owner shifted 640 seats.

## What failed

| try | what happened |
| --- | --- |
| A cut after 0.5 s | One spike of 0.6 s in a city's logins cut a server to 349 seats, and 1,150 views left after it had ended. A cut now takes 1.5 s, leaves at least 40%, and is taken back if the server catches up first |
| Cutting while a bare majority of peers keep up | When all four servers lacked a tenth of their CPU, the busiest overloaded the idlest. States were 548 ms old at p99.9, against a limit of 500. With no such condition, cities that were short of cores enlisted 8 to 41 helpers |
| A short member shares the team's overfill | It kept half again as many views as it had found that it could serve |
| Evening out between two short servers | Views went back to the first one |
| A verdict only from a host's load of 150 | A host that was 99% busy stayed for 7 s, in `23300090 --overload` |

## Left

- A server outside any team still sends writers away by time (`writers.rs`). To go by seats there needs runs of imports and fleets that we had no time for.
- A rush that ends early leaves a team that is then trimmed, which moves views for 10 to 15 s.
- A server that has run short has all of its seats back only after about a minute.
- [D27](bugs/d27-other-missed-deadlines.md) and [D24](bugs/d24-drains-and-exports-make-players-late.md) have their remains.
