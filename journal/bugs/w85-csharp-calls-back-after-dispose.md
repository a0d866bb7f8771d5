# W85. C# calls back after `Dispose`

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A session ended with three requests waiting. The first callback disposed of the client, and the other two and `Ended` still ran.

**Cause.** Only the loop over a poll's events looked for that.

**Fix.** So does the loop over abandoned callbacks.

**Test.** `Endings`, in `Features.cs`.

**Cost.** None.
