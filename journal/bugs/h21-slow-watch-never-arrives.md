# H21. A viewer with a large set and a narrow uplink reconnected for ever

State: fixed.

**How it showed.** A viewer held 20,000 objects, and could send 128 kbit/s. Its connection broke. Each new one was welcomed, and closed as `TOO_SLOW` ten seconds later. It got no frames, no answers and no error.

**Cause.** A Watch lists the whole set, and had to be whole within 10 s of the Hello, however steadily it came. It is [H3](h3-large-scan-never-arrives.md) in the other direction.

**Fix.** The 10 s begin again whenever more of an unfinished message comes. The limit on a message's size still holds, and only a client that has shown its token gets this far.

**Tests.** `a_watch_may_take_as_long_as_it_keeps_coming_and_no_longer`, in `node/src/front/hostile_tests.rs`. On a real socket, `a_watch_may_trickle_in_for_longer_than_a_silent_client_is_given`, in `server/tests/server/serving.rs`.
