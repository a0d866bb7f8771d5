# Forced recovery

## Problem

`meridian recover --accept-loss` restarts a region from one copy, which may lack the end of the log. The
operator accepts the loss of that end. An outside review showed that the world also lost changes made
*afterwards*. The recovered region numbered its next handoff with a number that the lost end had already used, so
the target took it for a repeat, and the object was in no region. An object that had left in the lost end was in two.
`cli/tests/operating/recovery.rs` repeats the review's steps on six processes, and failed in just that way.

The handoff's number was one of many things that go back with a log:

| what goes back | what went wrong | what stops it now |
| --- | --- | --- |
| The numbers of outgoing handoffs | Later handoffs were dropped as repeats. | Every channel starts afresh in a new epoch, with higher numbers. |
| The count of incoming handoffs | An object was admitted twice, or never. | The same, and the census. |
| The records | Objects that had left or been deleted came back. | The census. |
| A home's list of the ids in use | A live id could be created a second time. | The home creates nothing until the census has ended. |
| Pointers to where a record went | Requests went round in a circle for ever, and `export` hung. | All are drawn up again in the census. |
| Versions | A version was made twice, and viewers kept the lost one. | Restored objects and new ids leap above all earlier versions. |
| The version above which a collected id is created again | It could start below one that it had had. | The same leap. A recovered home also collects nothing until its census has ended, or an old record could undo a later deletion. |
| The region's stamp | A mirror that had seen a higher stamp took the new owner for a deposed one, for ever. | The mirror asks that owner to commit a higher stamp, which a deposed one can't. |
| The lineage, which decides which copy overrules which | It rose by a random amount, so a second recovery, from a copy that had missed the first, could be overruled by the first. | It starts with the number of the operator's order. |

Raft's terms go back too, but are compared only within one lineage. Receipts go back together with the changes that
they stand for, so a retry of a lost change is made again, which is right.

## Options

**Making the regions agree.** These were weighed on paper.

| design | verdict |
| --- | --- |
| Only skip ahead in the handoff numbers | Mends the first row of the table, and no other. |
| The `recover` command scans the world and mends it | The world moves during a scan, and a command that is interrupted leaves it half mended. |
| The recovered region asks every other about its objects | An object can move from a region that has yet to answer into one that has. Closing that gap takes two more rounds. |
| Stop all handoffs until the regions agree | Simple, but one more stopped region would stop the whole world. |
| **A new epoch, and a census by each id's home** | Chosen. It is one message from each region to each other, on the channels that exist. |

**Versions.** Both were built, and run on the same simulator seeds (`simulate 100000000 --count 1000`).

| design | runs that failed, of 288 with a forced recovery |
| --- | --- |
| A restored object keeps its version, and every object's *next* version leaps (57a6733) | 12 |
| **An object leaps as it is restored** (bd1eaf0) | 0 |

The first fails because a
client that changes server names a version that it has *at least*, and the server sends only what has changed since. If the
client holds a lost version, it keeps that state or its data for good. It also shows viewers an older version after a newer one.

## Choice

`region/src/census.rs` describes the steps. In short:

1. The new owner's first entry tells the region that it was recovered. It sends no handoff before then.
2. Each shipment names its sender's lineage, so every region hears of it, and enters a new epoch a second or two later. Shipments
   are admitted only within one epoch, so no record is on its way while the regions are counted.
3. Each region tells each home which records it holds. The recovered region's records, and any that were in an
   outbox, are doubtful, and go to their homes.
4. A home that has heard from all drops the doubtful records of ids that some region holds, and restores the newest of the rest.

Steps 3 and 4 [have since changed](census-of-groups.md): the doubtful records now stay where they are.

A region that lost nothing serves its objects throughout. The price is that the recovered region's objects wait until **every**
region runs, since any may hold a newer record. So `recover` can now start a region empty, if no copy of it is left.

The epoch is the sum of the lineages of all recovered regions, and no clock has a part in it. We first meant to use a plain
counter. But a recovered region's counter has gone back too, so it could join an epoch that its own lost past had been in.

## Evidence

- **The model** (`region/tests/recovery_model.rs`) puts a region back to any earlier state, with every message ever sent deliverable
  at any later time. It tries all 41,455 and 41,743 states of two stories with two regions and one recovery. With three regions and three
  recoveries it takes random walks: 150 in each test run, and it passed 10,000 with `WALKS=10000`. With the census left out, it finds two owners,
  a version made twice, and a later change lost.
- **The simulator** has forced recovery in half of the storms from seed 100,000,000 on. Earlier seeds draw what they always did.
  `simulate 100040000 --count 12000` passed. It forced 18,011 recoveries in 3,438 runs, which accepted 3.5 million changes afterwards. Before the census
  was paced, the 32,000 seeds from 100000000 passed too. With the census switched off, 8 of the 100 seeds that the tests run fail.
  The usual checker traces one chain of versions for each object, which a loss breaks. So these runs had only a smaller one,
  `checker/src/truth/recovered.rs`, which judges no deadlines. [A second reading widened it](test-changes.md#the-second-reading), and [the usual one now follows it](bugs/t3-excuses-too-wide.md).

- **At full size**, on real processes. Eight servers held 100,000 objects, all were killed, and seven were started again. The table gives the time that
  `recover --if-safe` then took, in a debug build on a busy machine. Whenever it finished, `export` found every object.

  | regions (stopped) | a census for each recovery heard of | one when the news has stopped | that, and 8 regions at a time |
  | --- | --- | --- | --- |
  | 64 (24) | 7.6 s | not run | 7.6 s |
  | 1,024 (384) | gave up after 82 s | gave up | 10.2, 12.8 and 12.8 s |

## Wrong guesses

- A census seemed cheap, since regions already report to all homes. But with 1,024 regions it is a million messages, and it began again for each of the 384 recoveries.
  Waiting for the news to stop was not enough. An owner looked through its whole outbox after every entry, which kept the hosts so busy that they lost touch with
  each other. In a census it now looks at eight targets every 20 ms.
- Leaping only at the next change looked gentler, and passed the one older test of forced recovery as it stood. The simulator's viewers showed that it was wrong.
  That test [had to change](test-changes.md#forced-recovery).
- The model's lineages were 1, 2 and 3 at first, with no random part. Its 481st walk lost an object, because one region's epoch was 1 + 2 and another's was 3.
  Real lineages have 31 random bits, so two epochs are confused about once in 2 billion pairs. We had not noticed that safety rests on that. The model's now have such a part too.
- We took a viewer that kept its set after its avatar was lost (seed 100002672) for a bug in the census. Its server was waiting the usual 10 s
  for a login that might be on its way, and the run ended first. Runs with a forced recovery now last that much longer.

## Limits

- A recovered region acknowledges changes on one disk until it has a second copy. Waiting for one would keep a cluster that has
  lost two servers of three stopped, which is what the operator is trying to end.
- If the missing servers are in fact running, out of the operator's sight, what they acknowledge is lost when they are heard again.
- An id is listed as gone only if its home remembers it.
- A census costs a message for each pair of regions. While it is sent, which takes about 3 s with 1,024 regions, handoffs wait their turn among those messages.
  It has not been run under a heavy load.

## An order that an election voids

Regions that are out of step still hold elections, and those now begin after 200 ms of silence. An order names the leader's copy, so it was void if that leader fell before taking it up.
A test met this once on a very busy machine. With one server in six paused for 300 ms twice a second, 4 of 12 runs stayed stopped until the command was run again by hand, and 3 more were still waiting when we looked.
So `recover` now repeats a lapsed order, but only for a region whose risk is still that it is out of step. With the same pauses, 14 of 16 runs ended within 50 s.
A server that has claimed an order and misses the directory's answer leaves its copy *passed over*. That is another risk, so it is still left to the operator.
