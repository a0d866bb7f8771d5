# W70. Walkers are still refused after the clocks step back

**State:** fixed.

**Found by** a model tester of the core, on real processes.

**How it showed.** A player walked at 4 m/s under a top speed of 5, with no teleports. When all clocks were set back by 15 s, five moves were refused as `TOO_FAST`. When they were set back by 8 s and the player went to a server that had restarted since, all its 75 later moves were.

**Cause.** An allowance was a time of day. [W60](w60-clocks-step-back.md) had each process smooth a short step back, which a new process knows nothing of. After a long step, the region rewound the allowance to an empty one.

**Fix.** Moves are timed by stamps, as they already were where the cluster has no cap. Stamps keep the pace of the steady clocks, are shared by all servers, and never go back. The smoothing is deleted. A stamp is stored like a time of day and no rule of the region's has changed, so old logs replay as they did.

**Test.** `nor_is_one_that_may_not_teleport_however_far_they_step_back`, in `crates/node/src/front/clock_tests.rs`.

**Cost.** None. Tokens and bans no longer end early after a step back.
