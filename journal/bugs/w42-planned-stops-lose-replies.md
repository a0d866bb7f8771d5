# W42. A gentle stop, a drain or a restart loses replies

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A shop replied to ten calls and closed, as the recipe says, and its callers were told `INTERRUPTED`. So was each caller whose call was being worked on when the shop's server was drained or restarted.

**Cause.** Closing threw away what was unwritten. And a call's answer can take only the connection that the call took, which every SDK closed as soon as it had another.

**Fix.** A connection that is left on a Redirect stays open until its calls are over, for a service and for a caller. The service takes new calls on the new one meanwhile. A transfer silences the old connection, so a caller waits for its outcomes first, and on a server that is leaving it holds new calls back.

Closing writes what is queued, says goodbye, and gives the server 2 s to hang up. Rust writes inside `drop`, and `meridian_close` waits for its thread to, since the process may end next.

Dropped on paper: having the server empty a service's calls before it sends the Redirect. One slow call would then stop a lone service for all callers.

**Test.** `crates/client/tests/session/parting.rs` and `sdk/typescript/test/parting.test.ts` have the same stories. On real processes: `crates/cli/tests/sdk/talk.rs`, `talk.test.ts`, and the calls in `features.c`.

**Cost.** While a caller moves, its new calls wait for its slowest old one. A restart waits for open calls, up to its 20 s.
