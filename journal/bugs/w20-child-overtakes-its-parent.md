# W20. A child that passed through a region overtook its parent's news

State: fixed.

**How it showed.** In `simulate 261001045 --hostile --links internet`, an object left a subscriber's set though it had stayed in the area. One entry had hung it on a parent, and had then sent it on an excursion to another.

**Cause.** Each region that an excursion passes through tells mirrors of the child, but not of its parent. The feed of the first region was late. So the mirror had the child's new offset before it had the parent's matching state,
and placed the child where it had never been.

**Fix.** A mirror takes such news only if it expected the child in that region, or if the parent comes with it (`has_overtaken_its_parent`, in `feed/src/merge.rs`). Otherwise it passes over the news, as if that feed were the late one.
A child that is new to the mirror is left out meanwhile, since something that a viewer holds may hang from it.

That left a case after a gap in a feed, which is [W26](w26-child-on-a-parent-from-before-a-gap.md).

**Test.** `a_region_that_a_child_passes_through_does_not_hang_it_on_a_parent_that_is_missing_or_older`, in `feed/src/tests/mirror.rs`. The seed passes too, but takes another course with the fix.

**The first version made the child an orphan too.** The mirror then ignored the first region's own word that the child had set out, so the child left its viewers' sets when its old parent was hidden.
`simulate 262003818 --hostile` showed that. It is a test now, as is `the_region_that_it_came_from_is_still_listened_to`, and both failed before.
