# W5. A change that was refused as `NOT_IN_CONTROL` was made afterwards

State: fixed.

**How it showed.** A change named a term of control that had yet to begin. Its first copy waited in a paused server, and a second was refused. The term then began, the server woke, and the change took effect.

**Cause.** That refusal left no receipt, on the grounds that a term which is over never returns. The term might also be still to come, even for an id that was not in use yet.

**Fix.** Every such refusal leaves a receipt (`fence`, in `region/src/serving.rs`). That is harmless to others now that [receipts are counted for each player](w6-forgotten-too-early.md).
A term that is over leaves one too. Otherwise a player could fill its receipts up, and learn from `FORGOTTEN` whether a hidden id is in use.

**Test.** `a_change_that_was_refused_for_a_term_to_come_is_not_made_in_that_term`, in `region/tests/control_model.rs`. The test that a refused stranger leaves nothing behind now waits for the retry limit first.

**The first version let strangers weigh objects down.** Each such refusal cost one message and left a receipt of its own. A second reading had the equal of ten accounts fill the 198 parts of a bus, whose border crossings then took 1.9 s.
Now one session's refusals on an object share one receipt, however far apart their numbers are, and a connection's first `USE` of each foreign id costs ten messages more. The tests are in `region/src/receipts/tests.rs` and `node/src/front/hostile_tests.rs`.

A hundred accounts together could still leave 430,000 receipts on that bus. So when a group with over 8,192 such refusals is handed off, those of each player that has left over 64 are folded into one stamp on each part (`Group::limit_strangers`).
That player's changes from before the stamp are refused again, so every refusal stays final, and a stranger's looks the same as for an unused id.
Claims that were refused for want of a view count too, since a second attack got round the fold with those. So does every refusal on a part that can be claimed, where a stranger can choose the reason, as with a wrong `expected_version`.
The tests are `many_strangers_refusals_on_every_part_of_a_bus_do_not_travel_with_it` and the one after it, in `region/tests/rights.rs`.

**Cost.** Each record has 8 bytes more. A player whose refusals were folded is told `UNAVAILABLE` for any legal change to those parts until it has its next timestamp, which takes up to 10 s. The stamps still travel, at about 12 bytes for each such account and part.
A player can make a home keep a record of about 500 bytes for any id until the retry limit. Under the default caps that comes to about 6,500 records or receipts for each account. Before, it could do so only for its own ids, and on objects that can be claimed.
