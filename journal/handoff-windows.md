# Handoff windows

**The problem.** Each lane between two regions was bounded, but a thousand regions have a million lanes, and each tick walked all that had anything. Every overdue lane was sent again every 1.5 s, and a census was paced by the clock. So once confirmations were late, repeats kept them late. ([H300](bugs/h300-handoffs-stop-the-world.md))

**The design.** One courier serves all of a host's regions (`host/src/courier.rs`).

- An entry names the lanes that it changed. A lane is looked at then, when its turn comes, and when it is overdue.
- Lanes wait by target. A target with no owner is in no line, and an owner's return costs one step for each target.
- Each pair of servers has three windows, which confirmations refill: for records that have just set out, for notes and old records, and for repeats. With one, a walker would wait behind a census, and a stuck region's repeats would keep the rest out.
- Lanes go in tiles of 32 sources by 32 targets, so that admissions and confirmations both share entries.
- Patience is 1.5, 3 and then 4 s. Over a link that is known to lose packets it is 90 ms five times, and then doubles.
- While a line is long, a writer gets 64 handoffs into it for each 100 ms, and its other batches come back with quotes (`senders.rs`). A scattered burst's batches are as small as a walker's, so their size can't tell them apart.
- A host tells its regions of each recovery that its routing table shows. Otherwise the windows would spread that news so slowly that regions began a census for each part of it. That was reasoned, and not measured.

## What each change gained

All figures are single runs of a release build without LTO, on six cores of a machine whose load was 15 to 128 on 32 cores. A host often got under 0.6 of a core. They rank the changes only roughly.

Four services create 600,000 scattered objects on four servers:

| after | the bystander's longest wait | a commit | all answered |
| --- | --- | --- | --- |
| 0.3.0, as its tester measured it | 36 to 49 s | | never |
| windows and push-back | 1.6 to 8.3 s, in four runs | 0.35 to 0.9 s | 16 to 32 s |
| and the next three together | 1.2 s | 0.17 s | 11 s |

1. **A host read each link once a turn,** 128 kB at most. With turns of 70 ms its peers' work queued in its sockets, which also passes for a slow network. It now makes up to 16 reads, by how long it was away.
2. **The gateway looked at every postponed change in every step.** Push-back made that 45% of all CPU. Heavy writers' dear changes and reads now wait by region (`gateway/src/backlog.rs`), and the front takes 22%.
3. **A mirror walked all its lanes in every step,** and sorted a target's sources again for each. It now looks at 2,048 a step.

Five servers hold 4 million objects, two are lost, and 409 regions are recovered:

| after | recovered in | longest pause of a region that ran |
| --- | --- | --- |
| 0.3.0, as its tester measured it | over 7 minutes | all stopped |
| the above | 113 s, and over 120 s | 14 s, 11 s |
| a backlog's window four times as wide, and turns at a census's dear steps, five regions at a time | over 90 s | 17 s |
| and followers that apply a census's entries at once (removed) | over 90 s | 24 s |
| twenty regions at a time, and a new owner's first entry never waits | 60 s, and twice a collapse | 3.7 s, 56 s, 95 s |
| and surveys bounded, **with 2 million objects**, at a load of 115 | 67 s | 7.4 s |

One of those collapses was provoked, by pausing a server for 4 s. Neither that nor 4 million objects was run again after the last change. In the last run one server was judged short of CPU, and 259 regions said for a while that they could commit nothing.

At loads of 60 to 128 the final build held the bystander of scattered creations up for 2.5 s, and for 2.2 s over 2 million. Earlier builds gave 2.3 and 3.2 s over 4 million, at about 3 kB of memory an object on all five servers together, as for 2 million. With 300,000 objects waiting for stopped regions, hosts were 12% busy and a change took 42 ms; their return paused others for 0.9 to 2.2 s. A million were not tried.


**What went wrong on the way.**

- The first turns held back a new owner's first entry too, so a planned change of owner stopped its region. The pause was blamed on followers that lag, and having them keep up made it worse.
- The collapses were surveys. Mirrors read each object that a recovered region no longer lists, and gateways search for those while any region has no owner. A late host answered all the surveys that had piled up, so its turns grew to 30 s. Each gateway now has a share of each tick.
- Resting every read that keeps missing failed a test of how promptly a client's read follows a handoff. Only the views' reads rest.

**Not built.** A second lane for light handoffs would end [the walker's wait](bugs/d201-walker-behind-heavy-handoffs.md), but tallies, cuts and mirrors count on one numbering. A census that went from server to server, and not from region to region, would need a thousandth of the commands. It is the way to a pause of under 1 s.

## What one turn does

The host's list [has since changed](a-hosts-turn.md#the-list).

| a host | grows with | bounded by |
| --- | --- | --- |
| Reading links | peers | 2 MB from each |
| Applying entries, as owner and as follower | the backlog | `EFFORT_PER_TURN`, between entries |
| Sending handoffs, and finding overdue ones | lanes | the windows |
| Takeovers for stopped regions, `handoffs_in_flight`, open finds | the outbox, until now | what each entry posts |
| Surveys | open requests, until now | 65,536 lookups a tick |
| Tallies, news of recoveries | regions squared | 4,096 and 16,384 a tick |
| Beginning and ending a census, restoring its records | a region's size | about 200,000 ids proposed at once; **one region's step is whole** |
| Raft's timeouts, chores, roll calls, closing a slot, releasing followers' batches | regions | **nothing**; about 25 µs for each copy with an entry |
| Heartbeats, choosing leaders, news for the front | peers, regions | **nothing** |
| A change of routes | regions; new owners times own regions, for tallies | **nothing** |
| Becoming an owner, or opening a find | that region's outbox | **nothing** |
| A copy that catches up to lead | its unapplied entries | effort, but **every other region's commits wait behind it** |
| `wants_report`, once a second | the lanes to homes that are owed hints | **nothing** |
| `Region::restore`, a scan, a collection, a snapshot's tail, a new mirror's list of departed objects | a region's size | **nothing** |
| Following finds | open finds times an entry's handoffs | 1,024 finds a region |

| a front, and its views | grows with | bounded by |
| --- | --- | --- |
| Reading clients | connections | `CHANGES_PER_STEP` |
| Postponed changes and reads | open requests, until now | the window; **unquoted changes with data are still all looked at** |
| Looking for lost flights, probes, refilling the window | flights | **only the writers' windows** |
| Counting what waits for stopped regions | parked tracks | **nothing** |
| Opening a find, or keeping it open | regions | 8 finds a connection |
| Asking about slow handoffs | lanes, until now | 2,048 a step |
| Asking for orphans | orphans | **nothing**; 8% of all CPU in the recovery above |
