# W20. A child that passed through a region overtook its parent's news

State: fixed.

**How it showed.** In `simulate 261001045 --hostile --links internet`, an object left a subscriber's set though it had stayed in the area. One entry had hung it on a parent, and had then sent it on an excursion to another.

**Cause.** Each region that an excursion passes through tells mirrors of the child, but not of its parent. The feed of the first region was late. So the mirror had the child's new offset before it had the parent's matching state,
and placed the child where it had never been.

**Fix.** A mirror takes such news only if it expected the child in that region, or if the parent comes with it (`has_overtaken_its_parent`, in `feed/src/merge.rs`). Otherwise it keeps the state that it has, and treats the child as an orphan until some region says more.
A child that is new to the mirror is left out meanwhile, since something that a viewer holds may hang from it.

**Test.** `a_region_that_a_child_passes_through_does_not_hang_it_on_a_parent_that_is_missing_or_older`, in `feed/src/tests/mirror.rs`. The seed passes too, but takes another course with the fix.

**Cost.** One read by id, whenever a later region's news of an excursion comes before an earlier one's.
