# W201. Calls that were made in an outage fail as `INTERRUPTED`, though none was delivered

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** All servers were stopped, a player made ten calls, and the servers started again. All ten were `INTERRUPTED`, which leaves a purchase in doubt. The service had seen none.

**Cause.** The SDKs held calls and messages while they had no connection, but sent them right behind the next Hello. A server that has just started turns players away, and whatever was in flight on a closed connection is interrupted.

**Fix.** Calls and messages wait for the Welcome, in TypeScript and in Rust, on which C and C# run. Taking them back after a refused Hello, as TypeScript does with changes, was the other option. It would still leave them in doubt if the connection broke before any answer.
Replies need nothing: one counts only on the connection that its call came on, and that has been welcomed.

**Test.** "Calls and messages of an outage wait for a welcome", in `crates/client/tests/session/parting.rs` and `sdk/typescript/test/parting.test.ts`.

**Cost.** A call that is made between two connections goes one round trip later.
