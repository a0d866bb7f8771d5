# W81. A caller gets another's reply from a TypeScript service

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A service wrote each reply into one buffer. Of 180 callers, 150 got another player's.

**Cause.** The SDK copies all other bytes when it is given them, but awaited a reply first. In Node, the calls of one packet are handled before any `await` ends.

**Fix.** Bytes that a handler returns are copied at once, as the other SDKs do. Those of a promise can't be, and the handler's type says so.

**Test.** `a handler may answer every call from one buffer`, in `talk.test.ts`.

**Cost.** One copy of each reply.
