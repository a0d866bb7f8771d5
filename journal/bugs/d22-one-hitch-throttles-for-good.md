# D22. One hitch leaves a player throttled for good

**State:** fixed.

**Found by** a model tester of slow games, on real processes.

**How it showed.** A game took 55 ms over each frame, and kept up. After one stall of a second it stayed throttled, with states up to 7 s old.

**Cause.** The stall cut the budget. A budget settles where a frame takes about 70 ms, and this game took that long at any budget. A fixed cost was looked for only in frames that took longer.

**Fix.** After a report that took over 300 ms, and while frames take between 35 ms and a tick, the budget is doubled on trial. If three larger frames are as quick, that is kept and tried again. The first slower one undoes it, and doubles the wait for the next trial, up to 30 s.

Trials for every paced client failed the test of narrow links: one that was nearly wide enough was let off, and built a queue again and again.

**Test.** `a_game_that_keeps_up_gets_over_a_hitch_however_much_of_each_tick_it_needs`, in `crates/session/src/pacer/tests.rs`.

**Cost.** A link that is really narrow gets a round trip of frames of twice the size at each trial. A game that needs 80 ms or more of each tick may stay paced: in the test it got 98% of its bytes.
