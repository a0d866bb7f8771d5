# W86. Two small differences between the SDKs

**State:** open.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** In C#, `LogOut()` on a client with no avatar answered `BadId`, and the session never ended. TypeScript and Rust close.
An owner's name of 5 MB ended a C session, where it should get `BAD_RULE`. That was seen once, with random calls. Rust shares the code.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** None yet.
