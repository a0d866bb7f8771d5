# S18. A healed split makes a superseded session's changes

**State:** fixed.

**Found by** a model tester of earlier fixes, on real processes.

**How it showed.** A server was cut off for 6.5 s. Its player logged in elsewhere and filled a chest. The old session's deletion, sent 4 s after the takeover, was made when the cut healed.

**Cause.** [The fence](s15-a-split-keeps-an-old-session.md) ended when the server was back in touch, and not when the avatar's region had spoken. A server that had been paused had no fence at all.

**Fix.** Once a session's avatar is in doubt on a server that has been cut off or paused, it stays so until its region confirms it (`session/src/viewing.rs`).

**Test.** `nor_when_its_server_is_back_from_a_split_or_a_pause_and_the_region_has_yet_to_speak`, in `crates/node/src/front/split_tests.rs`.

**Cost.** After a split or a pause, a player's changes to other objects wait for one answer from its avatar's region. If that region has stopped, they are refused as `UNAVAILABLE`, and the connection is closed 9 s after the region last spoke.

**What a tester broke.** With no fault in any server, a superseded session that connected again had its changes made before the region's first word. A resumed session's changes to other objects now wait for the answer to a touch. The answer to a change would not do, since it may be remembered from before the takeover. The test is `nor_when_it_connects_again_until_the_region_says_that_the_avatar_is_still_its_own`.

That costs the first such changes after a reconnect one round trip to the region, and up to 100 ms until the session's next review.

**What failed.** We first refused the waiting changes as `SUPERSEDED`. In our test the close overtook the refusals, and the checker knows that refusal only for avatars. They now get no answer, like all else that an ousted session sends. Seed 110022358 then showed a waiting change refused as `UNAVAILABLE` before any region had stopped, so that refusal now needs a stopped region.

A second tester found that a logout overtook the waiting changes, which were then never made. It now waits behind them: `its_logout_does_not_overtake_a_change_that_waits_for_the_region`. Our first repair also kept an ousted session open for a second, for changes that would never go on, and the first script showed again in one try of three. We suspect a redirect in that second, since a Hello with a transfer waits for nothing.

**What replaced all that.** A tester still had the old session's changes made after the second one's logout, and after 2 s of the region's silence. The special cases for splits, pauses and reconnects are now [one lease](s15-a-split-keeps-an-old-session.md), which a transfer carries along. A record remembers the last 16 sessions that it was taken from, so a touch says `SUPERSEDED` even once the avatar has gone. At first it remembered only its last session, and seed 2000771000653 had one closed as superseded that never was. The test is `nor_when_it_connects_again_after_the_other_session_has_logged_out`.

Renewing the lease at half its length changed the course of three kept seeds, which then missed deadlines. It is now renewed by the regular touches, or in its last 100 ms.

**A further cost.** A superseded session that resends changes which were made before the takeover is closed without their answers. The protocol allows that after a final Close. A third tester found this, and no broken promise.
