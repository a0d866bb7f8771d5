# W60. Walkers are refused after the clocks step back

**State:** fixed. [W70](w70-walkers-refused-after-longer-steps-back.md) has replaced this fix, and its cost.

**Found by** a model tester of the core, on real processes.

**How it showed.** After all clocks were set back by 9 s, players who walked at 2 m/s were refused as `OVER_LIMIT` for 3.5 s.

**Cause.** An avatar's allowance is a time of day. A region rewinds one that is over 5 s ahead, and can't tell a smaller lead from a change that was held up.

**Fix.** After a step back of up to 11 s, a server's time of day runs a tenth slower until the clocks have caught up.

**What failed.** Rewinding for any lead was dropped on paper: a player could earn distance by changing between two servers whose clocks differ by a second.

**Test.** `a_walker_is_not_refused_when_all_clocks_step_back`, in `crates/node/src/front/clock_tests.rs`.

**Cost.** For under two minutes, tokens and bans end up to 11 s early.
