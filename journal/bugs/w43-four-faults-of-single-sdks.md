# W43. Four faults of single SDKs

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** TypeScript banned for a time that had just passed, and drew a looping plane 175° off. In Rust, C and C#, renewing a token during a transfer cost the connection. One slow Rust listener had the whole client throttled. From reading, the tester added that TypeScript reconnected after `close()` in a `lost` listener, and that undefined options gave the Interpolator NaN. Both proved true.

**Cause.** The time was rounded up. Three angles were mixed one by one. The transfer was given up though its Hello had gone. Pacing went by the slowest listener. A timer was started again after the session had ended. Options were spread over their defaults.

**Fix.** Each SDK now does as the one that was right. A time that has passed is sent as 0, and a later one is rounded up, in C# too. A turn about several axes goes by quaternions. The Renew is repeated on the new connection. Pacing goes by the fastest reader, and a game that calls `with_set` is one.

**Test.** In `interpolator.test.ts`, `talk.test.ts`, `parting.test.ts`, `crates/client/src/sdk/news.rs` and `crates/client/tests/session/moving.rs`. The last replaces a test that demanded the fault.

**Cost.** A Rust game that is slow and also calls `with_set` is not paced, so its listener may end with `Lagged`.
