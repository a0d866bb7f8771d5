# Reading what an older release stored

## Problem

A region's snapshots and log entries were plain postcard, with no format number. Adding one field would have made
every stored world unreadable, and two fixes needed new fields at once. Changing a *rule* is as dangerous as changing a field:
a server replays its log at every start, and a change that was refused under the old rule might be made under the new one.

## Options

These were weighed on paper.

| design | cost |
| --- | --- |
| Export with the old release, and import with the new | Versions start afresh, and avatars and the records of deleted ids are lost. |
| One state machine, with a branch wherever the formats differ | The least code today. But each later change to a rule must remember the old entries, and nothing makes it. |
| **A frozen copy of the old types and rules** | About 480 lines that are never edited. They give no answers and publish nothing. |

## Choice

The frozen copy, in `region/src/format1`. New snapshots and entries start with a mark that the old format could never
have written. A region that was restored from an old snapshot stays in the old form, and even takes its snapshots in it, until
its first marked entry. That is the same point in the log for every replica, wherever each took its last snapshot.

`cargo test -p meridian-cli --test operating upgrade` opens a world that 50ae1f8 wrote, on real processes.

A second reading built 50ae1f8 afresh to check that. It opens the test's world and exports the same 19 objects, and a world made again by `make-fixture` passes the test too.
It then played `border --side 3 --scale 0.05` on three servers of 50ae1f8, and killed them all in mid-run. Both releases opened a copy of those folders, and their exports
of 2,259 objects were the same, line for line.

## Format 3

[Rights](rights.md), [the birth of records](one-birth.md) and [the census](census-of-groups.md) all changed what an entry does. We counted ten places where one state machine would have had to ask which format it
was replaying, so format 2 is frozen too, in `region/src/format2`. That is about 1,500 lines which nobody need read.

The copy was rewritten without answers or publishing, so it had to be checked. For one run, b2a2ed5's regions applied each entry with both the real code and the copy, and compared the two states.
They agreed on over 1.7 million entries, from `simulate SEED --count 300` with the seeds 100060000, 2000000600000 and 2000100010000. 540 of the smallest entries, chosen to cover each pair of a command and an outcome,
are now a test. That test also guards the types that the two formats still share.

The test on real processes now also opens a world that b2a2ed5 wrote.

## Format 4

Eleven fixes changed what an entry does, and most of them needed a new field. A third frozen copy would have been some 4,000 lines, to keep about twenty conditions apart. So format 3 is replayed by today's code:

- A field that format 3 lacks is marked `since_4`, and has its default when older bytes are read.
- Each rule that has changed asks whether the entry is of format 3. The old roll call, which has no counterpart, is in `region/src/format3.rs`.
- An entry of format 3 leaves every new field at its default. Otherwise two replicas would differ, if one had replayed the entry and the other had started from a later snapshot of format 3.

The first table's objection to this design was that nothing makes a later change remember the old entries. Now a test does. d486b28 recorded 641,378 entries, each with its region's state before and after, from its simulator and from the
tests of `region`. Today's code gave the same state for every one. We then made each condition choose the new rule in turn, and kept the smallest entries that noticed. Those, and one for each kind of outcome, are the 400 in `region/src/format3/recorded.bin`.

A record takes 304 bytes of memory, where it took 240, and each log entry about 3 bytes more.

## Format 5

It is made in the same way, with `since_5`, and the test replays entries that were recorded in format 4 too. Format 4's last 5 s of former children are dropped as they are read (`region/src/format4.rs`). A record takes 312 bytes.

## Format 6

It is made in the same way again, with `since_6`. It adds [the checksums of handoffs](bugs/l20-regions-restored-to-different-moments.md). 78aefb7 recorded 15,792 distinct entries of format 5 in the tests of `region`, and today's code gave the same state for every one. The test keeps 150 of them.

## Format 7

It adds a field with `since_7`: [the claims that a home has heard in a census](bugs/l23-recovery-hides-different-moments.md). An older entry never fills it, and the one new rule does nothing while it is absent. The test on real processes opens a recovered world that b03d9c58 wrote.

It also adds the absent child for which a visitor was sent back, and [leaves each refusal for such a child to a gateway](bugs/w24-refused-for-a-region-that-is-not-needed.md#a-region-refused-a-visitor-by-itself). The test replays 13 entries of format 6, among which are some that the two new rules would treat otherwise.

## Format 8

A record gains [the version of its creation](respawns.md), and a visitor the names of all the absent children that turned it back. [An ancestor of an absent child may be deleted or hidden again](parents-and-children.md), as in format 5.
The news of former children and the sole layers are dropped as they are read (`region/src/format7.rs`), since no change ever depended on them. The test replays entries that were recorded in format 7 too.

## Format 9

Batches gain [tables of moves, and a short form for an avatar's](short-moves.md). The items and the variant are added after the old ones, so old entries are read as they are. One rule changes: a player with an avatar and no other ids is named in its receipts.
Snapshots keep their shape. The test opens a folder that 23b1e360 wrote.

## Freezing formats 1 to 12: built, and not in yet

Over 100 lines of `region` ask which format they replay. 87911b08 moved formats 1 to 12 to a crate that only replays, which gave the same state as c9aa2778 for 1,029,846 recorded entries. This file at that commit has the design, the checks and how to freeze the next format.

**824b7a92 took it out, and reverting that commit brings it back.** Its records are a few bytes smaller, which moves the pause of `simulate 33 --overload` from 4,943 ms to 5,036, past the 5 s that are promised. No other test failed because of it.
The fault is [that seed's lack of margin](sudden-squeezes.md#seed-33-again), and not the freeze. We would neither list a seed that has passed as a known failure, nor choose an overload rule because it happens to pass this one.

So first shorten the pause of a view that moves in a squeeze, judged on fresh seeds. `moves` and `nostop` in that file gave about 300 ms. The [hand-over of frames](hand-over.md) waits for margin in overloads too.
