# W302. A child is shown on a parent that it has left, or leaves for no cause

**Found by** a model-run check of 0.3.0 (seeds, journal), with `--tumble` and then on real processes.

**How it showed.** With no fault, a subscriber saw a crate ride on with a bus that had put it down far away (780301570), or after its deletion (780300848). A grandchild did so after a cut (780308816).
Children also left sets with no cause: a whole group in a stopped region (780302619), a child after 2.5 s (780700005), and one whose read came late as a region returned (K17).

**Causes.**

- The extra frames for an event took "no parting was logged" for "still attached".
- A parent that was out of sight counted as having gone on, though it may only be small. A wait of 160 ms for the child's read hid most cases.
- A child's 3 s ran from the start of the view, and a stop's from 700 ms before its stream ended.

**Fix.** [An event names its ties](../replayed-moments.md). A read lists the object's children, so the view knows whether a parent still has one, and the 160 ms are gone.
A child's wait begins when it is known to have come off, which the stricter checker showed to be needed (780300690).

**Tests.** `a_child_stays_on_an_older_state_of_its_parent_only_if_the_event_names_its_tie` in `view/tests/view/passers.rs`. `nor_does_it_blink_as_that_region_comes_back` and the test after it, in `lost_children.rs`. The seeds are in `failed-once.txt`.

**Cost.** See the design. A lost child's parent may stand still for up to 700 ms longer in the first seconds of a stop, and 160 ms longer if only a read can tell that it has gone.
