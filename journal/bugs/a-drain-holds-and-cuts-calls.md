# A drain holds calls, and cuts slow ones off

**State:** fixed.

**Found by** a model tester of the clients.

**How it showed.** During a drain, a "cancel" waited 27 s for the "join" that it was to end, which was then `INTERRUPTED`. A C# subscriber lost its slow calls in 4 of 9 drains.

**Cause.** The SDKs held new calls without limit while earlier ones were in flight on a connection that they were leaving. And they reported no frames on a connection that they had left, so its server closed it as `TOO_SLOW`.

**Fix.** A call is held for at most 5 s, as it is on a server. A connection that is kept for its calls goes on reporting frames and answering pings.

**Tests.** "A move holds a call behind a slow one for only five seconds" and "a connection that is kept for its calls goes on reporting frames", in both SDKs.

**Cost.** A call may overtake one that was sent over 5 s before it.
