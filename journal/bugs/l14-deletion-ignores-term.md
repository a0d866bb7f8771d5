# L14. A deletion ignores the term of control that it names

State: fixed.

**How it showed.** A service deleted a potion on Ada's behalf, and named her term of control. The potion had just gone to Bob, and was deleted all the same.

**The cause.** A deletion had no place for a term, so the server and the C library both dropped its `control` unread. The C library also turned an event's claim or release into a use.

**The fix.** A deletion may now name a term with `USE`, and its region fences it like an update. A holder still may not delete what it holds, so a player's deletion that names a term is `FORBIDDEN`. Any other
verb of control, or a grant of a layer, makes a deletion malformed. The C library refuses those calls at once, and the same for an event.

**The tests** are `a_deletion_that_names_a_term_is_made_only_in_that_term` in `cli/tests/sdk/layers.rs`, `a_holder_may_not_delete_what_it_holds` in `access/tests/grants.rs`, and `sdk/c/tests/misuse.c`.

**The cost.** A region's log has one more kind of change.
