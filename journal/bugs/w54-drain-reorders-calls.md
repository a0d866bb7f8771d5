# W54. A drain reorders a caller's calls

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A later call overtook an earlier one when a service moved from a distant server to a near one.

**Cause.** Our fix of W42 has a service read its old and its new connection at once, and nothing ordered the two.

**Fix.** A connection's calls go to one address at a time (`talk/src/calls.rs`). One for another waits for the earlier ones' answers, or for 5 s. A service that has read nothing for 1.6 s is taken for dead, and its calls are `INTERRUPTED`.

**Test.** `a_call_does_not_overtake_one_that_went_to_the_services_old_connection`, in `talk/src/tests.rs`.

**Cost.** When its service changes, a caller with a slow call open waits up to 5 s for its next.

That wait comes out of the service's 30 s, as a tester showed. Counting from the placing left the caller without an answer for 35 s, which the exchange's random test doesn't allow.
