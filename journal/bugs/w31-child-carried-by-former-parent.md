# W31. A child is carried by its former parent

**State:** fixed, but for the two cases at the end.

**Found by** a model tester of attachments, on real processes. The journal had admitted it.

**How it showed.** A crate went from a bus to a ship over the border, whose feed was 700 ms late. The bus then drove 40 m, and viewers saw the crate go with it.

**Cause.** A mirror could not tell a child that has left for good from one that is away and may come back. So it let the parent go on in both cases.

**Fix.** A parent's state lists its absent children too, and is published when an absence ends. If a client holds a child that its parent neither has nor awaits, that parent and its ancestors are held back until the child's news comes (`view/src/admission/former_parents.rs`).
If a stopped region has the news, the child is lost, as it already was for a deleted parent.

**Options.** Dropping the child at once would flicker whenever one feed is a step behind another. Holding the parent for as long as a region is stopped would freeze a bus, and its passengers' frames. Treating every absent child as parted would take from sets a crate that is, for all that anyone knows, still on its bus.

**Tests.** `crates/view/tests/view/partings.rs`. The checker now reports a child on an ancestor's version from after their parting (`proof/checker/src/witness/partings.rs`).

**Cost.** While a child's news is late, its former group stands still for those who hold the child, and a viewer in that group gets no frames. After a long reconnection that can be the 160 ms of a read.
There is one more cause for a leave, which both checkers now allow: a lost child leaves while its parent stays. That happens in about one seed in a hundred with busy docks.

Seed 7085054 with `--hostile` lost a child whose former parent had stood still since before it came. A client that reconnects claims each object's version at its enter or rebind, so the new view had to send the parent's state, and could not know that this would move nothing.
No history shows such a repeat. So the checker takes a former ancestor that was last sent in an update as perhaps sent again. The audit reads the frames, and sees the repeat itself.

**What is left.** If the word of a child's arrival doesn't reach its old region for 3 s, that region moves the parent, and a viewer that also lacks the new region's feed sees the child carried. Nobody on that side can know.
And a subscriber's extra frame shows only the states that one event came from, so a child may be on its former parent until the frames that follow at once. A test in `partings.rs` shows that, and is expected to fail.

A new view whose mirror lacks the former parent itself can't tell that the child has gone, and sends a higher ancestor. `9062152 --hostile` showed that, with an ancestor that had not moved. The checker now asks for a move.
