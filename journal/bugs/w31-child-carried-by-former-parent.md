# W31. A child is carried by its former parent

**State:** partly fixed. The cases at the end are left.

**Found by** a model tester of attachments, on real processes. The journal had admitted it.

**How it showed.** A crate went from a bus to a ship over the border, whose feed was 700 ms late. The bus then drove 40 m, and viewers saw the crate go with it.

**Cause.** A mirror could not tell a child that has left for good from one that is away and may come back. So it let the parent go on in both cases.

**Fix.** A parent's state lists its absent children too, and is published when an absence ends. If a client holds a child that its parent neither has nor awaits, that parent and its ancestors are held back until the child's news comes (`view/src/admission/former_parents.rs`).
If a stopped region has the news, the wait ends once that region has had no owner for 3 s.

A brought child that is hidden counts as parted too, since a view may not look at what hangs from it. In `477100837 --hostile --links internet` a hidden avatar had carried a grandchild on for 140 ms. The record of `7400886 --rules --links internet`, at 56609182, has the same story.

**Options.** Dropping the child at once would flicker whenever one feed is a step behind another. Holding the parent for as long as a region is stopped would freeze a bus, and its passengers' frames. Treating every absent child as parted would take from sets a crate that is, for all that anyone knows, still on its bus.

**Tests.** `crates/view/tests/view/partings.rs`. The checker now reports a child on an ancestor's version from after their parting (`proof/checker/src/witness/partings.rs`).

**Cost.** While a child's news is late, its former group stands still for those who hold the child, and a viewer in that group gets no frames. After a long reconnection that can be the 160 ms of a read.

**A child whose news is in a stopped region.** Nobody in reach knows where it is, and a frame can't say "somewhere". So one of three things must give. We built each.

| the parent | what breaks |
| --- | --- |
| goes on, and the child leaves | `flicker`. We had widened that promise for it, and took that back |
| waits until the region runs | `stale`, without end, in two stories that 0.2.0 passes. A rider would get no frames at all, as in [H5](h5-pinned-parent-freezes-viewer.md) |
| **goes on with the child on it** | The child's place. This is what 0.2.0's guide says happens |

The checker allows the last only beside a stop, and from half a second after the child set out.

**What is left.** So a child is still carried once a region has been stopped or out of reach for 3 s.
`42000012 --hostile --links internet` once showed that: the child had set out just before a stop of 6 s.

A subscriber's extra frame shows the states that one event came from. It also takes off each child that has been put down or has left (`shed_former_children`, in `view/src/last_states.rs`). But one that has gone straight to another parent, has children or has emitted stays on until the frames that follow at once.
Its news would bring other groups' newest states, and their own events' states could then not be shown. A test in `partings.rs` shows that, and is expected to fail. Before this change, a checker without the excuse for extra frames failed 68 of 1,200 seeds with `--tumble`.

A new view whose mirror lacks the former parent itself can't tell that the child has gone, and sends a higher ancestor. `9062152 --hostile` showed that, with an ancestor that had not moved. The checker now asks for a move.
