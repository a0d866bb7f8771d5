# L29. Once a clock has been ahead, bans do nothing

State: fixed. Found by a model tester, on real processes.

**How it showed.** After a clock had been a year ahead for a second, bans were acknowledged and kept nobody out, and earlier ones were in no list or export.

**The cause.** `Stamp` was both the logical clock and the time of day, and three places judged a ban's end by a stamp, which never comes back. A server that started cut off also gave out timestamps by its own clock, so one wrong clock made all stamps leap.

**The fix.** `TimeOfDay` is a type of its own, and `Host::day_clock` its source. A region lists every ban that is not lifted, and the front drops those that are over. A server greets nobody until it knows the time, and stamps follow only a time that most clocks have reached.

A region forgets a ban only once it has been over at every reading of a week. Forgetting it at the first such reading would have let one glitch of a lone server's clock delete bans for good. Each server reads the list afresh daily, since expired bans stayed in its memory.

Entries of format 11 replay as they did. So a ban that 0.2.0 had already collected, 11 minutes after a leap, stays gone.

**The tests** are `node/src/front/ban_tests.rs`, the last of `region/tests/rulings.rs`, and `and_one_that_starts_cut_off_while_a_client_waits_for_it` in the simulator.

**The cost.** A server that starts without half of its cluster takes no clients. An expired ban is stored for up to two more weeks. Format 12 has a command and a field for that.
