# What a host does in one turn

**The problem.** After [the windows](handoff-windows.md), a recovery of 4 million objects still held other regions up for seconds. ([H300](bugs/h300-handoffs-stop-the-world.md))

**The first guess was long turns, and it was wrong.** Of 17,760 turns in that recovery, 24 took over 100 ms and none over 250. The profile was flat: applying took 35%, Raft's messages 15%, the courier 12%. But 10,032 commits took over a second. They waited in one queue, in the order of their commits, and a turn took only its allowance off that.

## What each change gained

Five servers hold 4 million objects, two are lost, and 409 regions are recovered. A bystander changes objects in 16 regions that never stopped. Each row is one run, on a machine with nothing else but the like runs on other cores.

| after | cores | recovered in | the longest wait |
| --- | --- | --- | --- |
| a11ccadf | 8 | 41 s | 2.8 s |
| events by region | 8 | 47 s | 1.3 s |
| and paced followers | 5 | 50 s | 3.5 s |
| and only clients come first, and no lead for a server with a backlog | 5 | 44 s | 1.6 s |
| and eight leads a heartbeat | 5 | **44 s** | **0.54 s** |

The pace of followers showed no gain by itself there, where the cores changed too. It is for a server that returns beside a crowd, and has only a test that counts bytes.

The last build, on five or six cores, once each:

| case | before | now |
| --- | --- | --- |
| A bystander of 4 million scattered creations | 0.47 s, on eight cores | 0.68 s. Two builds between had 1.0 and 1.1 s, each with a server found slow |
| A bystander, as two servers return to a million waiting handoffs | 2.0 to 2.2 s, with all but the last change below | **0.6 s** |
| Two rounds of recovery under load, from the first kill until all is whole | 183 s, or over 256 s, on a busy machine | **86 s**; 164 s with the first two changes |


`bench concert --servers 8 --tls --wobble 20 --faults kill-crowd` was clean in its one run, with troubles of 3.5 and 3.2 s.

The scripts of D200, D201 and H303 were not shown at ten times their size. That of H303 then sends more deals than a connection may have open, and is closed for it.

- **Events are kept by region** (`replication/src/events.rs`). While a host is behind, half of each turn goes to regions that a client waits for (`host/src/host/agenda.rs`). A region with only chores proposes no second entry until its first is applied. A copy that catches up to lead holds up only its own region.
- **Mirrors' questions must not count as clients.** They did at first. After a recovery mirrors ask nearly every region for a stamp, so nearly every region came first.
- **A lead goes only to a server with effort to spare**, and eight a heartbeat. Raft knows what a follower has saved, and not what it has applied. Each new lead cost about 13 ms of catching up, and a hundred came together.
- **Followers that are behind share 2 MB a tick** (`replication/src/catch_up.rs`). The library sent each up to 16 MB at its first answer. A follower also counts its reading of those entries, and a small copy's restoring, against its turn.
- **A subscription pays for the outboxes that it looks through.** With a million handoffs waiting, each took 230 ms, and eight came in a row as two servers returned.

## The list

*Entries* have `EFFORT_PER_TURN`, and the *long jobs* share as much again, by turns (`host/long_jobs.rs`). With one allowance for both, a restoration's part would leave room for one small entry in each turn.

| the work | grows with | bounded by |
| --- | --- | --- |
| Reading links | peers | 2 MB from each; one packet's messages, [if it may be starved](starved-hosts.md) |
| Applying entries, as owner and as follower | the backlog | effort, between entries |
| Catching up to lead | the copy's backlog | effort |
| Sending old entries to followers | regions, and their logs | 2 MB a tick |
| Sending snapshots | the same | 512 kB on the way to each server |
| Restoring a snapshot | a region's records | long job, 8,192 records a part |
| A scan | the same | long job, 8,192 records a part. A record that is about to change is read first, so it is still one moment. All who ask meanwhile share the next |
| A collection | the same | entries of about 32,768 records each, chosen by id |
| Taking a snapshot | the same | effort, 8,192 records a part |
| Handoffs, surveys, tallies, news of recoveries, finds | lanes, requests | [as before](handoff-windows.md#what-one-turn-does) |
| A census's three dear steps | a region's ids | about 200,000 ids proposed at once; **one region's step is whole** |
| One subscription | the owner's outboxes, and the records of each region that it partly covers | a long job, but **in one piece**: 22 ms beside a crowd, 230 ms for 500,000 handoffs. A rest follows |
| The outbox, the pointers and the doubtful records, in a snapshot, a restored one, a scan or a mark | their number in one region | **nothing** |
| Converting a region of an older format | its size | **nothing**; once, at the first start after an upgrade |
| Raft's timeouts, chores, roll calls, closing a slot, finding the awaited regions | regions | **nothing**; a few ms a tick with 1,024 copies |
| Heartbeats, choosing leaders, a change of routes | peers, regions | **nothing** |

## Not built

- **A subscription in parts.** A mirror takes a region's first page as the list of all that is in mid-handoff, and one left out could flicker. Leaving a neighbour's records to the slices would make that mirror ready 17 ticks later, in the middle of a crowd's failover.
- **The outbox in parts, in a snapshot.** It needs the same keeping as the records have, at each confirmation.
- **A census from server to server.** It is still a million notes, and takes most of the recovery's time.
- **Under a load that reaches every region**, all are awaited, and the order is the old one. That was not measured.
