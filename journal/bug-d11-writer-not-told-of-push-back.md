# D11. A starved server leaves writers unread, and doesn't tell them

State: open.

**How it shows.** [The check of promises](check-of-promises.md) starved one server of CPU while eight services wrote to it. For 20 s, 200,000 changes were unanswered, and over half of them sat unread in the sockets. No writer was sent `pushed_back`. Nothing was lost.

**Cause.** The notice is sent only once 131,072 requests wait inside the server, and there were 88,017. A server also stops reading when it has taken in one step's share of changes, but it renews that share just before it decides whom to tell.
That gap is real. We have not shown that it is all that held up those writers.

**Test.** `a_writer_is_told_when_it_is_not_read_because_each_steps_intake_is_used_up`, in `node/src/front/hostile_tests.rs`, is expected to fail. No fix has been tried yet.
