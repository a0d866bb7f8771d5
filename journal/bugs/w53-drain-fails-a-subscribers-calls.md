# W53. A drain fails the calls to a service that has a subscription

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** During a drain, every call within one of the service's round trips failed as `NO_LISTENER`, though it never stopped taking calls.

**Cause.** A transfer mutes the old connection, and its server listed the service until the SDK's next offer.

**Fix.** The server returns such a call, and stops listing the service. The caller's server places it again (`talk/src/calls.rs`). 

**What failed.** We first paused all of a server's calls for 60 ms after a return. [The lanes](w54-drain-reorders-calls.md) replaced that.

**Test.** `calls_that_just_miss_a_service_that_has_moved_follow_it_in_order`, in `talk/src/tests.rs`.

**Cost.** A caller's server keeps each call's payload until its answer.
