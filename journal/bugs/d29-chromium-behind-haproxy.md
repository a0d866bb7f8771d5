# D29. Chromium behind HAProxy pauses when a server hangs

**State:** open.

**Found by** a model tester of the SDK in browsers, on real processes.

**How it showed.** With one hung server behind HAProxy, a player in Chromium had no frames for 4 to 6 s.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None yet.
