# S1. One player froze other players' views with false parents in a Watch

State: fixed.

**How it showed.** A player sent a Watch for 30,000 objects with parents of its own choice. Parents whose hashes collided froze a server's views for up to 17 s, and a ring of parents made them late.

**Cause.** The floor signed only a set's ids. Every hash table had the same fixed seed. And pins were worked out in up to 16 passes over the set, in every frame.

**Fix.**

- The digest that a floor signs now covers each object's parent (`view/src/digest.rs`), and the floor is good only for its own avatar. Anything else is closed with `BAD_TICKET`.
- A real server seeds all its hash tables in secret (`world/src/hashing.rs`). The simulator doesn't, so seeds replay. It gives each follower's copy of a region another seed than the owner's, and fails if the two come to differ.
- Pins take one pass: see [H5](h5-pinned-parent-freezes-viewer.md).

**The other fields.** A Hello's `transfer` was not signed, and now is. A set from a Watch lost its [secrecy of drops](../hidden-objects.md#the-time-of-a-drop) if its view on another server was given up, and now keeps it. A Hello's `near` only picks the server for a view,
and a view that waits there [keeps nobody out](h6-stuck-views-block-logins.md). `held_versions` only decide how much of a visible object is sent again, so a lie harms only the liar. Unknown `features` are ignored.

**Tests.** `a_watch_may_not_invent_alter_or_leave_out_a_parent` and `a_transfer_that_no_server_has_offered_is_refused` in `node/src/front/hostile_tests.rs`, and `no_client_can_work_out_which_numbers_collide_in_a_servers_tables` in `server/tests/server/forbidden.rs`.
The view's tests compare each frame's digest with that of the client's own set.

**Cost.** A client that left out `held_parents`, against the protocol, is now closed if it holds a child. Floors from before an upgrade are not accepted after it.
A player can still make its own set grow to 60,000 ids by bringing it to one new place after another, and each Watch of those is read by id. That is charged to its rate, and such reads leave a quarter of a server's room for reads to views that need few.
