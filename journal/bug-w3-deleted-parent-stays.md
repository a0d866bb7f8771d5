# W3. A deleted parent stayed in sets, and entered newcomers' sets

State: partly fixed.

**How it showed.** A crate came off a cart, and its region stopped before a neighbouring mirror had heard of that. The cart went on, and was deleted in a running region. It stayed in its viewers' sets, and was sent to players who logged in later.
A viewer that was reconnecting also kept a deleted bus, if a crate had been thrown from the bus into a stopped region.

**Causes and fixes.**

1. The mirror kept a deleted parent in the index for as long as any child's news was late. Now it takes the parent out at the next step, and the children count as unplaced. So nobody new is sent either.
2. A client may never hold a child without its parent, and the child may not leave without a cause. So whoever holds both needs the child's news, which only the stopped region had. Now a parent's record carries the states of the children that left it in the
   last 5 s, and each region that takes the parent over repeats them (`region/src/former_children.rs`). A mirror that lacks that news takes it, and treats the child as an orphan until its own feed speaks.
3. A new view read every missing object by id, although its own mirror had seen the object leave after the client's floor. That now counts as evidence, so no stopped region is needed.

**Tests.** `view/tests/view/late_children.rs`, and `a_deleted_parent_leaves_though_the_region_in_which_its_child_came_off_has_stopped` in the simulator's `stories/drafts.rs`.

**Cost.** Records and handoffs have a new field, of up to 8 kB for a parent that has just lost children. A detachment sends the data of the whole detached group to mirrors again.

**What is left.** A viewer that already holds both still keeps a deleted parent while the child's region is stopped, if no news of the child has reached its mirror. That is so if the child went straight to another parent, if its state is over 8 kB with all that hangs from it,
if the parent came into the mirror's reach over 5 s later, or if the viewer comes back over 5 s later or to another mirror. Nobody who can be reached then knows where the child is. Dropping it would be a leave with no cause, and keeping it without its parent would break the set,
and both of those are promised whatever fails. `a_deleted_parent_leaves_though_nothing_is_known_of_its_child` shows it, and is expected to fail.
