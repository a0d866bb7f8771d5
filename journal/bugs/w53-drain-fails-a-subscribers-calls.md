# W53. A drain fails the calls to a service that has a subscription

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** During a drain, every call within one of the service's round trips failed as `NO_LISTENER`, though it never stopped taking calls.

**Cause.** A transfer mutes the old connection, and its server listed the service until the SDK's next offer.

**Fix.** The server returns such a call, and stops listing the service. The caller's server places it again (`talk/src/calls.rs`). If a later call of the same connection may have overtaken it, it still fails, since calls keep their order.

**Test.** `calls_that_just_miss_a_service_that_has_moved_follow_it_in_order`, in `talk/src/tests.rs`.

**Cost.** A server's new calls wait for 60 ms after one has been returned.
