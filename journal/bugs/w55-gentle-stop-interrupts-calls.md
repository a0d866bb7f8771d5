# W55. A gentle stop interrupts the calls that are on their way

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A shop that was stopped by the recipe made calls fail as `INTERRUPTED`, with no fault.

**Cause.** The server had passed them on before it read the withdrawal, and the shop closed before they came.

**Fix.** As it closes, each SDK names the last call that it has read, and the server [returns the later ones](w53-drain-fails-a-subscribers-calls.md). Having `close` wait a second would not have helped a game that polls.

**What failed.** The script still showed. The server took the shop off its list at once, so callers' servers gave up the calls that had yet to reach it. It now stays listed, as closed, for 1.6 s.

**Test.** `a_service_that_closes_interrupts_only_the_calls_that_it_has_read`, in `talk/src/tests.rs`, and the last story of both SDKs' `parting` tests. They need the new field, so only the tester's script was seen to fail first.

**Cost.** One field in the protocol.

**What a tester broke.** TypeScript ran the handler before it noted the call. A handler that closed its client named the call before, so its own was made again by another service. The test is `that includes a call whose handler closes it`.
