# H81. A C or C# game that logs out in a stopped region waits for ever

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** The guide says to poll until `ENDED`. The logout was refused as `UNAVAILABLE`, and the session went on, also once the region was back.

**Cause.** The C library left the end to the server, which closes only after a logout that was made. TypeScript and Rust close whatever the answer.

**Fix.** That refusal ends the session, as a refused login does.

**Test.** `a_logout_that_a_stopped_region_refuses_ends_the_session_and_no_other_deletion_does`, in `sdk/c/src/client.rs`.

**Cost.** A game can't try that logout again on the same client.
