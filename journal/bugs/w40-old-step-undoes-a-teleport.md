# W40. An old step undoes a service's teleport, or the player can't move

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A C# game that stepped at the end of each frame undid a service's teleports. So did a Rust game whose picture took a second. In TypeScript, after a short outage, every step was refused as `MOVED` for good.

**Cause.** The acknowledgement stood for "the game knows", and was sent on weaker grounds. The C library sent it inside the poll, before the handlers of earlier events had run. Rust used its count of frames for pacing, which gives up on a listener after 0.5 s. In all SDKs a refused acknowledgement was repeated only at the next frame, and a player who can't move may get none.

**Fix.** In C and C#, `MOVED` is the first event of its poll, so no handler runs unaware after the acknowledgement. Rust waits until a listener has handed the news over, however long that takes, and keeps the news if there is no listener yet. All repeat a refused acknowledgement before the game's next change to its avatar.

A Rust game may hold a listener that it never reads, and go by the set. It would be stuck, so a step within 10 m of the new place, and nearer to that than to its own last place, also shows that it knows.

Telling of every move one poll later failed a test in C: a game that found its new place in the set was refused. Dropped on paper: ending the poll at `MOVED`, with which a slow game falls behind for good; and waiting for every listener, with which a recorder holds the game up.

**Test.** `nor_does_a_step_of_a_game_that_is_slow_to_read_its_news` in `crates/cli/tests/sdk/rules.rs`, the rules in `sdk/c/tests/features.c` and `sdk/csharp/Tests~/Features.cs`, and "an acknowledgement of a move that was refused goes again before the next step" in `session.test.ts`.

**Cost.** C and C# hear of a move before the events that led up to it, or at a login one poll later. Rust can't tell which of several listeners is the game's, so the first to read the news counts.

**What a tester broke.** A Rust game that went by its set, and had a listener that it never read, was stuck for good once a service had put it one step back. Its step now counts once that listener has been set aside.

That repair passed its unit test and failed the tester's script, whose game used `world_pose`, which didn't count as a look at the set. It does now: `a_game_that_goes_by_world_poses_walks_on_after_it_was_put_one_step_back`.
