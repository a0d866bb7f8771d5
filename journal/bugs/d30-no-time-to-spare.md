# D30. Distant players and attachments had no time to spare

**State:** partly fixed. An attachment that makes several visits in vain, or waits in [a queue](queue-of-attachments.md), can still be late.

**Found by** the simulator's kept seeds, which passed or failed by a few milliseconds whenever any byte count changed.

**How it showed.** `2000022004750 --links internet` was 26 ms late. `400000895` and `400000635`, with `--hostile --links internet`, were within 10 ms of the deadline on either side.

**Cause.** Each viewer had [the longest tick](../tick.md) that a change of one commit could afford, as in 0.1.0. Between two players 120 ms away, that left 15 ms. In these seeds an attachment took 40 to 150 ms, and then waited for the tick like any move.
In `400000635` two attachments were refused after their visits, and an event waited behind them.

**Fix.**

- A distant viewer's tick leaves a step over (`timing::TIME_TO_SPARE`). It is 60 ms from a round trip of 60 ms, and 40 ms from 100. So the farthest get the 25 updates a second that the guides promise.
  That begins once a pong has confirmed the distance, about a second after the login, since a busy server takes new clients for distant ones.
- No move waits to share a packet if its region has a crowd. The simulated reference concert had come to be 2 ms late.
- A viewer gets an extra turn within a step when an attachment in its sight has been made, or has come back refused (`view/src/early_turns.rs`). An attachment to a hidden parent gives none, since its timing would tell of that parent.
  Nor does a throttled viewer or an overloaded server get any, and one step gives at most 64.

**Tests.** `crates/view/tests/view/early_turns.rs`, the tests in `session/src/tick.rs`, and `the_reference_concert_keeps_its_deadlines_on_eight_servers`. With this and [D31](d31-refusal-waits-for-other-ground.md), those three seeds, `263007097` and `263007671` passed a checker whose deadline was cut by 10 ms, and all but the first one cut by 15.

**New seeds.** Few are late at all, so these counts show little. Of the 1,000 from `477100000 --hostile --links internet`, five missed a deadline that was cut by 20 ms before the fix, and three after it.
Two miss the real one, before and after: 477100578 and 477100932. Neither has been traced. Of the 1,500 from `2000771000000 --links internet`, none was late for this cause, before or after.

**Cost.** A viewer 60 to 100 ms away gets a third more frames, and a farther one half as many again. An early frame shares no work with neighbours. Where things in sight are attached all the time, a viewer gets up to 33 frames a second.
A viewer within 60 ms that sees no attachment, as in `city` on loopback, gets the frames that it did. A crowd's moves take more packets. We have measured neither those nor the CPU.

**What failed.** At first only an attachment that was made gave an early turn, and only if that left two steps until the next. `400000635` then had 1 ms to spare.
The waits that share packets were in none of those seeds' traces, so outside crowds they stay.

**What a tester broke.** The shorter tick and the early turns ignored the budget, which is [D130](d130-short-ticks-ate-low-budgets.md).
