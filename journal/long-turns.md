# A host's long turns in a town of attached objects

## The problem

A port with 59,000 attached objects missed deadlines some 15 s after it was built, when a host spent 140 ms on one turn.

We played a town of 1,200 vehicles with 50 parts each, built in 4 s, on three servers, and logged each turn's CPU time by its parts. Long after the building had ended, turns of 30 to 48 ms each applied one batch of 390 kB to a copy that the server only followed.

A follower leaves entries unapplied until it has 384 kB of them, "a few milliseconds of work". That is true of moves. An attachment is as small as two moves, and walks its whole group several times.
So the last of the building waited until quiet traffic had filled the batch, or for 20 s, and then every region's came due at about the same time. A snapshot applied all of a backlog at once, too.

## The options

| option | |
| --- | --- |
| Smaller batches | A hundred times smaller would lose what batches are for, which is finding a crowd's records in the cache. |
| Stop by the clock | The logic has none, and the simulator could not replay it. |
| **Count the work** | A region counts bytes, the records that its walks visit, and those that it encodes. Entries become due in batches as before, and are applied one at a time while the turn has effort left. A follower's snapshot waits in the same queue. |

The owner's entries and the parts of snapshots use the same allowance. A walk down a group now looks each record up once, and allocates nothing.

## The numbers

The same town afterwards, in one run on four cores of a machine that was three times oversubscribed. These are turns by the clock, so they include waits for a core, and can't be compared with the CPU times above.

| | turns over 20 ms, for each server | over 50 ms |
| --- | --- | --- |
| The 7 s of the building and its backlog | 115 to 121 | 30 to 39 |
| The 36 s after that | 21 to 24 | 2 to 4 |

So **no turn over 20 ms has not been shown**, and surely doesn't hold during such a burst. The gain after the building has yet to be measured on a quiet machine.

In an earlier run, creations under moving parents were still waiting at a collection. The checker then called first versions of 5 `replayed` and `lost`. From reading, it is wrong: a home that drops an unused record raises the floor of new ones.

## Bounding an entry

One entry is applied whole, and an attachment in a group of 50 takes about 50 µs. So a batch, and an entry, now ends once it has 32 changes that name a parent. A slot proposes all of a region's entries together, so nothing waits longer.

The same town was built as fast as one client could send it, on three servers whose hosts had priority on a busy machine. Each row is one run. The last two are builds without LTO, which are slower.

| | turns over 20 ms, on all servers |
| --- | --- |
| Before | 28 |
| Entries bounded | 176 |
| **And a visit counted as 320 ns, not 80** | 2, both under 50 ms |

Bounded entries alone made it worse, as far as such builds compare. Turns then used all of their allowance, which had been four times too generous to attachments.

## What is left

An attachment still walks its group about six times. A new owner applies its whole backlog at once. A new mirror's subscription and a scan each go through the whole region. ([Since changed](runs-of-moves.md#long-jobs).)
