# W41. Messages that are `DELIVERED` never reach the game

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A Rust game that listened straight after `log_in` missed the messages that had come meanwhile. In a drain, a distant player with no avatar missed several in a row.

**Cause.** Rust threw away what found no listener. And a server put messages on a connection that its client was about to drop unread: the old one after a Redirect without a transfer, or the new one of a transfer that might be given up. The C library also dropped messages past its queue's bound, without a word.

**Fix.** Rust keeps messages and calls for the next listener. A server sends a message back to its sender's server while the client may be leaving, or has yet to adopt its view. That server seeks the player again, also through a second in which it has no connection. A client that stays gets its messages after 5 s, and no reminder until then. Past its bound, the C library ends the session.

Dropped on paper: reading the old connection to its end. That needs a new request to keep the order, and would mend no client but ours.

**Test.** `a_drain_loses_no_message_whether_the_player_moves_or_cannot` in `crates/node/src/front/talk_tests.rs`, `a_message_that_comes_before_the_game_listens_is_kept_for_it` in `crates/cli/tests/sdk/talk.rs`, and one in `sdk/c/src/inbox.rs`.

**Cost.** A client that ignores a draining server's Redirects gets messages up to 5 s late. `NO_LISTENER` for a player who has just gone comes a second later.
