# T350. A suspected loss in an overload was a deletion with children

**State:** no fault of the product. The outside checker was wrong, and a mended copy of it passes the same records.

**Found by** a model tester of the core, with the outside checker on real processes. Each of six servers ran for 20 ms in every 600, for 12 s.

**How it showed.** Crate 2000014 was deleted at version 6, in region 13, and the checker knew no change that had done so. It had just been hung on crate 2000011. No record was kept, and seven more runs didn't show it.

**What we feared.** Region 13 had the crate's *former* root, the vehicle 3000150. So it looked as if a deletion had been replayed on a child whose move had been made.

**Why the code can't do that.** A deletion reaches an absent child only by `excursion::come_back`, which needs the anchor that the child left with. The step that makes the move takes that anchor off the one record, and writes the move's receipt there too.
An absence is named by its ticket, so one from an earlier departure is never replayed for a later one. And a deletion that comes before a move leaves no parent to be hung on, so that move is refused.

**What the log shows.** The checker's own history has 3000150 as the crate's root again *after* that move, so 2000011 had been hung under the same vehicle. The vehicle's moves then end, as they do when it is deleted.
And 2000011 was deleted and created again, since it has another size at version 11, which only a creation sets.

**The checker's mistake.** It derives a child's deletion from its parent's. It is *sure* of that only if the attachment was answered before the deletion was sent, or the parent's id was never used again. In this overload the attachment's answer took 8.7 s, and the id was used again.
If it isn't sure, it looks for a gap in the child's versions. A deletion that is the child's *last* version leaves no gap. That run alone had `-hush`, which stops the bots. In the seven others they went on, and created each deleted crate again within seconds.

**Reproduced** with `-hush`, 360 crates in stacks, and a record: in 2 of 10 runs, for 5 crates, with the same `lost`, `wrong_journal` and `wrong_answer`. In each, the journal lists the crate in the same commit as the parent that it was last hung on, up to an ancestor that a service had deleted with its children. With that one condition mended, neither record has a loss.

A new check there goes by the journal and the answers alone. Each deletion that nobody asked for must be on the parent of the last acknowledged attachment, and in that parent's commit, unless a later attachment had failed.
It held for all 331 such deletions in the ten runs, of which two were replayed. Those two showed [W350](w350-journal-blames-the-world-for-an-absent-child.md). The first run's own record is gone, so for it this is an inference from its log.

**Two other alarms of these runs.**

| alarm | what it was |
| --- | --- |
| `missed_event`, once | A subscriber was *told* of a dropped event, 19.4 s into a run whose fault had ended at about 19.2 s, as its area moved and it got a new view. The protocol lets a fault drop an event, and that one check heeds no fault. But it looks just like [the drop that W301 has not traced](w301-events-that-never-came.md#a-drop-at-a-subscribers-change-of-area-not-traced), which needs no fault. |
| `stale_read`, once | A scan lacked a loose crate while that crate's attachment to a deleted vehicle was unanswered. Such a crate visits the parent's region. The checker allows for that only if some attachment of the crate succeeds. |
