# H47. Rulings that wait for a stopped region hold up a service's reads

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** With one keeper of bans stopped, a TypeScript service set 64 bans. Its reads of running regions were then never answered, and its next ban was never sent.

**Cause.** Since W32's fix, a ruling waits for a stopped region and is not refused. It still counted as a read, in the SDKs' window of 64 and in the server's limit of 256.

**Fix.** Rulings have a queue and a window of their own in every SDK. The Welcome names that window, so that a server of the last release is still sent no more than it allows.

**Test.** `crates/node/src/front/window_tests.rs`, and "bans that wait for a stopped region hold up no read" in `session.test.ts`.

**Cost.** One more field in the Welcome. Once 4,096 of a connection's rulings wait, its further rulings do too.
