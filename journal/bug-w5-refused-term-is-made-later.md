# W5. A change that was refused as `NOT_IN_CONTROL` was made afterwards

State: fixed.

**How it showed.** A change named a term of control that had yet to begin. Its first copy waited in a paused server, and a second was refused. The term then began, the server woke, and the change took effect.

**Cause.** That refusal left no receipt, on the grounds that a term which is over never returns. The term might also be still to come, even for an id that was not in use yet.

**Fix.** Every such refusal leaves a receipt (`fence`, in `region/src/serving.rs`). That is harmless to others now that [receipts are counted for each player](bug-w6-forgotten-too-early.md).
A term that is over leaves one too. Otherwise a player could fill its receipts up, and learn from `FORGOTTEN` whether a hidden id is in use.

**Test.** `a_change_that_was_refused_for_a_term_to_come_is_not_made_in_that_term`, in `region/tests/control_model.rs`. The test that a refused stranger leaves nothing behind now waits for the retry limit first.

**Cost.** A player can make a home keep a record of about 500 bytes for any id until the retry limit, as fast as its cap on messages allows. Before, it could do so only for its own ids.
