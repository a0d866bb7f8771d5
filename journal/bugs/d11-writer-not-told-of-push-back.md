# D11. A starved server leaves writers unread, and doesn't tell them

State: fixed.

**How it showed.** [The check of promises](../check-of-promises.md) starved one server of CPU while eight services wrote to it. For 20 s, 200,000 changes were unanswered, and over half of them sat unread in the sockets. No writer was sent `pushed_back`. Nothing was lost.

**Cause.** A session was told only if, at the moment of its review, the server's rules forbade reading it. That missed three ways of waiting. Each step's share of changes was renewed just before the review, so it never looked used up.
A socket could have more than the eight reads of its turn. And a step could simply take seconds.

**Fix.** The shell now tells the front of every socket that it leaves unread, whatever the reason, and the client is told at once (`session/src/push_back.rs`). At a load of 1,000, every client that sends anything is told too, until the load has fallen.
The share is renewed after the reviews.

**Tests.** `a_writer_is_told_when_it_is_not_read_because_each_steps_intake_is_used_up`, in `node/src/front/hostile_tests.rs`, and the first two in `overload_tests.rs` beside it.

**Cost.** A service that loads a healthy server as fast as it can may now be told `pushed_back`, which is true.
