# Extra frames replay commits

## Problem

A frame has only newest states. An event needs its emitter in the set, and for a subscriber the state that it came from. So extra frames show older states, and whatever the client has hanging from those moves with them.
The view decided whether a child still hung there from a log of the partings that its mirror had noticed. No entry meant "still attached". But a mirror misses partings: out of its reach, in a snapshot, or behind a quicker feed.
Each round of tests found another way ([W31](bugs/w31-child-carried-by-former-parent.md), [W302](bugs/w302-child-on-a-parent-that-it-has-left.md)). And since the view first tried to reach each former child's *newest* state, some events had no order that would do, and were dropped.

## Options

1. **Log more partings**, as the reports suggested for each of three seeds. The inference stays, so we did not build it.
2. **Regions publish each parting, with the ties that it ends.** Events stay small. But proof of a tie is then a later record, so deletions and leaving a mirror's reach need records too, each ordered among the events. Argued only.
3. **Each event names its group's ties**, and regions publish where each child lands. Built.

## Choice

A record keeps the version at which it got its parent. An event lists that for each child of its group, so one comparison proves that the client's copy still hung there. Events are numbered through their whole entry.
The view replays events and landings in that order. A child with no proof gets its next news in the same frame. The log of landings is only a source of news, so a gap in it costs an event at worst.

That removed the log of partings, the reservations, four rounds of deferral and the second attempt. Players get the same frames for an emitter that has come and gone.

| `--tumble` seeds | fail |
| --- | --- |
| 0.3.0, in the check that found these | 780300670, 780300848, 780301570, 780302619, 780308816 |
| this design, with the stricter checker | None of the 2,000 from 990000000. Of 4,100 from 780300600, two that only wait for queued attachments. Of 400 from 991000000, three in which a player's event is counted as dropped |

## Cost

- An event of a group carries about 4 to 12 bytes for each other child, to each mirror. That is up to 4.6 kB in the largest group. An object on its own pays one byte.
- A child that comes off its parent is published a second time, with its new ancestors.
- A record with links is 8 bytes larger, and a read's answer lists the object's children.
- The crowd's path is no dearer, as far as a loaded machine shows. `meridian-benchmarks view concert --servers 24 --only 4 --threads 1 --seconds 2 --seed 1` took 11.5 and 11.0 s of CPU before, and 11.1 and 9.4 s after. That workload has no events.

## What went wrong

- **A player's extra frame is seen from its avatar's last version**, or the flash of its own gun could not be shown on the avatar that fired. That goes for its settings too (780700761).
- **Extra frames use up "the last two frames"** by which a moving viewer hears. Six of 700 hostile seeds heard from beyond a radius. Such events now go in the first frame.
- **A landing on a camera was shown to a subscriber** (780700433). A hidden moment is now a cause to leave.
- **A rationed player's versions are not known.** We first refused to touch what it holds, which dropped events in 5 of 1,200 seeds. Its debts are now noted before a turn, but only while a child's event is pending.
- **A stale exit took a child out** of a new view's set (780701170). An exit counts only against a known version.
- **A late repeat brought a deleted life back** (990100734). The mirror had read of the deletion, which gives no version, and forgot it as the id's next life came. We first blamed an earlier view, and closed that way too.
- **Landings were at first copied for each mirror**, which made five new mirrors cost 38% more than one in `feed/tests/cohort.rs`.
- **The first stricter checker owed events that were out of sight**, since a range of versions with no true pairing passed every test.

[Some cases are left](bugs/w301-events-that-never-came.md#what-is-left), after [a second round of fixes](bugs/w330-seeds-that-lose-events.md).
