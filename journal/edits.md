# A journal of edits

## Problem

A game that was built from the guides wanted to know what had happened in its world. Its subscriber saw 614 of 682 changes, and half of them across a crash, since a subscription sends only the newest state. Nothing named an author.
The goal was that a reader gets every edit once, through its own crash and a failover, or is told of a gap. The options that lost were dropped on paper.

## Where the entries live

| option | verdict |
| --- | --- |
| In the feeds, as events are | Feeds merge changes, lack private properties, and are forgotten at a failover |
| Raft's log, which a reader replays | It holds commands and not their outcomes, and is cut at each snapshot. A reader would need the region's rules |
| A file beside each owner | A new owner has none, or another one |
| A queue from which readers take, with acknowledgements | A dead reader would fill it or lose its place, and two readers would need two queues |
| **A bounded list in the region's state, and the cursor with the reader** | Chosen. Replication, snapshots and failover come for free |

It is turned on by a request, and not in the world's config, which can't be changed later.

## How a region knows what a change did

The plan was to write entries where `Commit` publishes. But a run of changes is published as one, private changes mostly aren't published, a group is published whole, and by then the earlier data is gone. Each would have needed a hook, as would every later rule.

So the table notes each record before a step first touches it, as it already does for snapshots and cuts, and the entries are the differences. That covers children, riders, expiry and deals with no code of theirs. Only stand-ins had to be told apart. What befalls one is listed when the real record comes back, as the world's doing.

## The cursor

A count alone is wrong after a region is put back: it gives the same numbers to other edits. So a cursor has the commit's stamp too, and a read begins with a gap unless the journal has that very entry. That one rule covers an overflow, a restored backup, another world and a journal that was off.
A forced recovery also alters other regions, outside their tables. So each region lists a gap when it learns of one, even of one that lost nothing.

## What it costs

One follower applied batches of 2,000 requests, in the dev profile on a busy machine. These are two runs each, in turn.

| ns for each | off | on | bytes listed |
| --- | --- | --- | --- |
| an avatar's move | 206, 196 | 452, 403 | 0 |
| an object's move, in a burst | 186, 194 | 495, 564 | 0 |
| an edit of an 8-byte property | 1,886, 2,199 | 4,237, 4,152 | 75 |
| an edit of a 4,000-byte property | 4,069, 3,900 | 12,144, 8,620 | 8,063 |

While it is off, a change pays for a few branches that are never taken. A crowd's owner with a journal has not been measured, and would spend twice as long applying moves.
A read of 128 KiB of small entries took its owner 2.5 to 3.4 ms, so a read now also ends at 1,000 entries.

One reader caught up with one region, on 3 servers, before that limit. The time is the client's CPU for each entry, with its polling.

| | 100,000 small entries | a second | 5,000 entries of 8 kB | a second |
| --- | --- | --- | --- | --- |
| Rust | 3.8 µs | 37,000 | 29 µs | 444 |
| C | 8.0 µs | 32,000 | 92 µs | 444 |
| C# | 9.2 µs | 31,000 | 116 µs | 445 |
| TypeScript | 20 µs | 27,000 | 179 µs | 444 |

The rates are one read for each round trip of 40 ms. A region that is edited faster than that outruns its reader, who is then told of gaps.

## What the seeds found

`--journal` adds readers that die, to any seed. The checker wants each object's entries to lead from one to the next, through every state that the owner published, to the state that is stored.

- A private change didn't end a burst of moves, since it takes no version. The next move was then left out. A burst now goes by the revision too.
- An avatar's acknowledgement of a service's move was listed as an update, in which a reader could see no difference.
- The checker first took every published version for an edit of its own. But a region can put an object down and end its control in one step, which is one entry.

After those repairs 870 seeds passed, with rules, the economy, deals, tumbles, hostile players, restarts and forced recoveries. The simulator doesn't judge an entry's author, which only stories do.
