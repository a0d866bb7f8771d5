# Reading what an older release stored

Today formats 1 to 12 are [frozen in a crate of their own](#freezing-formats-1-to-12), format 13 is [in another](#freezing-format-13), and [the next is frozen like this](#how-to-freeze-the-next-format). The sections before those say how it came to that.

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

The frozen copy, in `old-formats/src/format1`. New snapshots and entries start with a mark that the old format could never
have written. A region that was restored from an old snapshot stays in the old form, and even takes its snapshots in it, until
its first marked entry. That is the same point in the log for every replica, wherever each took its last snapshot.

`cargo test -p meridian-cli --test operating upgrade` opens a world that 50ae1f8 wrote, on real processes.

A second reading built 50ae1f8 afresh to check that. It opens the test's world and exports the same 19 objects, and a world made again by `make-fixture` passes the test too.
It then played `border --side 3 --scale 0.05` on three servers of 50ae1f8, and killed them all in mid-run. Both releases opened a copy of those folders, and their exports
of 2,259 objects were the same, line for line.

## Format 3

[Rights](rights.md), [the birth of records](one-birth.md) and [the census](census-of-groups.md) all changed what an entry does. We counted ten places where one state machine would have had to ask which format it
was replaying, so format 2 is frozen too, in `old-formats/src/format2`. That is about 1,500 lines which nobody need read.

The copy was rewritten without answers or publishing, so it had to be checked. For one run, b2a2ed5's regions applied each entry with both the real code and the copy, and compared the two states.
They agreed on over 1.7 million entries, from `simulate SEED --count 300` with the seeds 100060000, 2000000600000 and 2000100010000. 540 of the smallest entries, chosen to cover each pair of a command and an outcome,
are now a test. That test also guards the types that the two formats still share.

The test on real processes now also opens a world that b2a2ed5 wrote.

## Format 4

Eleven fixes changed what an entry does, and most of them needed a new field. A third frozen copy would have been some 4,000 lines, to keep about twenty conditions apart. So format 3 is replayed by today's code:

- A field that format 3 lacks is marked `since_4`, and has its default when older bytes are read.
- Each rule that has changed asks whether the entry is of format 3. The old roll call, which has no counterpart, is in `old-formats/src/format3.rs`.
- An entry of format 3 leaves every new field at its default. Otherwise two replicas would differ, if one had replayed the entry and the other had started from a later snapshot of format 3.

The first table's objection to this design was that nothing makes a later change remember the old entries. Now a test does. d486b28 recorded 641,378 entries, each with its region's state before and after, from its simulator and from the
tests of `region`. Today's code gave the same state for every one. We then made each condition choose the new rule in turn, and kept the smallest entries that noticed. Those, and one for each kind of outcome, are the 400 in `old-formats/recorded/format3.bin`.

A record takes 304 bytes of memory, where it took 240, and each log entry about 3 bytes more.

## Format 5

It is made in the same way, with `since_5`, and the test replays entries that were recorded in format 4 too. Format 4's last 5 s of former children are dropped as they are read (`old-formats/src/format4.rs`). A record takes 312 bytes.

## Format 6

It is made in the same way again, with `since_6`. It adds [the checksums of handoffs](bugs/l20-regions-restored-to-different-moments.md). 78aefb7 recorded 15,792 distinct entries of format 5 in the tests of `region`, and today's code gave the same state for every one. The test keeps 150 of them.

## Format 7

It adds a field with `since_7`: [the claims that a home has heard in a census](bugs/l23-recovery-hides-different-moments.md). An older entry never fills it, and the one new rule does nothing while it is absent. The test on real processes opens a recovered world that b03d9c58 wrote.

It also adds the absent child for which a visitor was sent back, and [leaves each refusal for such a child to a gateway](bugs/w24-refused-for-a-region-that-is-not-needed.md#a-region-refused-a-visitor-by-itself). The test replays 13 entries of format 6, among which are some that the two new rules would treat otherwise.

## Format 8

A record gains [the version of its creation](respawns.md), and a visitor the names of all the absent children that turned it back. [An ancestor of an absent child may be deleted or hidden again](parents-and-children.md), as in format 5.
The news of former children and the sole layers are dropped as they are read (`old-formats/src/format7.rs`), since no change ever depended on them. The test replays entries that were recorded in format 7 too.

## Format 9

Batches gain [tables of moves, and a short form for an avatar's](short-moves.md). The items and the variant are added after the old ones, so old entries are read as they are. One rule changes: a player with an avatar and no other ids is named in its receipts.
Snapshots keep their shape. The test opens a folder that 23b1e360 wrote.

## Freezing formats 1 to 12

**The problem.** Format 4's choice was made again for each format up to 13. By then over 100 lines in 27 files asked which format they replayed, and some 50 fields were conditional on a thread-local.
A reader of any rule had to read its history too, and each fix had to keep the mistake beside it. `stranding.rs` was nearly all for formats 6 and 7.

**The choice.** `crates/old-formats` is c9aa2778's `region`, which wrote format 12 and replayed the rest. All that leaves the state alone is gone from it: effects, answers, appraisal, cuts, scans, partial snapshots,
the checks of other servers' bytes, and the record table's layout. Then whatever the compiler found unused was deleted, until it found nothing. The rules themselves were not rewritten, nor the ten formats told apart, since nobody need read them.

A region that is restored from an old snapshot stays in that crate's types, and takes its snapshots in format 12, until its first entry of the current format. `region/src/upgrade.rs` then converts it.
So does a blank region that meets an old entry, as in a salvage that has lost its snapshot. An owner that has yet to commit its own first entry can't judge a tally, so it leaves each to a commit.

| how to convert | verdict, on paper |
| --- | --- |
| The frozen crate writes today's bytes | It would have to be edited with each new field. |
| Through a format that has the fields' names, such as CBOR | No code for each type. But those formats store `Some(None)` as `None`, and a patch that travels with a visit has such fields. A renamed field would be dropped silently. |
| A typed conversion for each of some 45 types | Each type's private fields would have to be public, in both crates. |
| **Typed for the types that have changed and those that hold them, and postcard's bytes for the rest** | About 200 lines. The bytes have no names, so the test compares both states' `Debug` texts, which do. |

**What stays in `region`.** No rule asks for a format. But a converted state can hold things that only an old release made, and today's rules must still honour them: a handoff that counts in no checksum (before format 6),
a census with no claims or histories (before 7 and 4), a doubtful record on its way (format 2), a life with no stamp (before 12), and the receipts of rulings (formats 10 and 11). Converting them away would be a guess, and the first could set two regions at odds.

**How it was checked.**

- c9aa2778's simulator recorded each entry with its region's snapshots: plain, with `--rules`, with `--hostile`, with `--tumble`, and with forced recoveries. The frozen crate gave the same state for all 1,029,846. 212,606 of them ended in the midst of a census.
- 65,713 of those states were converted, and compared field by field. So is every recorded state of formats 2 to 12, in a test.
- Three servers each of c9aa2778, 0.2.0 and 0.1.0 played `fleet` or `border` at `--side 2 --scale 0.06`, and were killed in mid-run. Each release and today's code opened a copy of the folders. Their exports of 2,673, 2,673 and 1,205 objects agreed in every field that the release wrote. `salvage --all` of the nine folders gave the same lines as c9aa2778's.
- Formats 3 to 11 have only their recorded entries and folders. The retry limit and the ageing of bans are seldom or never reached in such short runs, and rest on that code being c9aa2778's.

**What it costs.** `region/src` went from 17,200 lines to 14,100, and the frozen crate has about 12,700. A region that is still in the old form takes each snapshot in one step, and is converted in one step. Neither has been timed for a crowd.

**The types of `world` are shared**, with what their methods do. `recorded/format12-simulated.bin` guards them. It has the smallest of the simulator's entries that between them show each field and variant of the state, and each pair of a field and its value's kind.

## Freezing format 13

`crates/format13` is f7cf9b1f's `region`, stripped by the steps below. It has about 11,500 lines. Every stored type and field in it is public, so `upgrade.rs` can take any of them apart without editing it.

f7cf9b1f recorded entries with the snapshots before and after: a quarter of those of 40 seeds each of the simulator, plain, with `--tumble`, `--deals`, `--hostile`, `--rules`, `--economy`, `--instances`, `--journal` and `--restarts`, and of the seeds
100060000 and 2000000600000, up to 900 MB for each kind. It also recorded the tests of `region`, but for the models. Only states of under 400 ids were taken. The frozen crate gave the same state for all 679,684.

`recorded/format13.bin` keeps 984 of them: the smallest that has, gains or loses each pair of a field and its value's kind, and the last of each story. Only those, and not all that were recorded, go through `check_conversion`.

The frozen crate converts formats 1 to 12 into 13. The test that compared those two field by field went with its lists, since neither side can change again. The older states are still converted to today's, and compared with their format 13.

## How to freeze the next format

Do it before the first change to a stored type or a rule after a release. There are no branches to untangle now, so it is a copy and a deletion.

1. **Record.** In a scratch copy of the release, have `Region::apply` write `[snapshot before, entry, snapshot after]` in postcard. Run the simulator plain, with `--rules` and with `--hostile`. Make a folder for `cli/tests/operating` as `format12/README.md` says.
2. **Copy** `region/src` to a new crate, with `upgrade.rs`. It goes on depending on the last frozen crate, so a state is converted one step at a time, and no frozen crate is touched.
3. **Strip it.** Delete `Effects`, `Answer` and the modules that only read. `old-formats/src/serving.rs` and `commit.rs` show what is left. Take care where an answer steers the state: a deferred change holds up its writer's later ones, and `hold::is_anchored` takes a turn.
   Make every function `pub(crate)`, and delete what the compiler calls unused.
4. **Point `region` at the new crate**, and raise `CURRENT` in `format.rs`, with the formats of the data folder and of the links. `upgrade.rs` starts again as one call of `unchanged`, and the lists in its test as empty.
5. **Compare.** Replay all that was recorded with the new crate, and give each state to `check_conversion`. Keep a sample as the crate's test.
