# W57. A drain loses the messages of a player who is over 5 s behind

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A player without an avatar, on 100 kbit/s, never got 29 of 82 messages that were `DELIVERED`.

**Cause.** Our fix of W41 held messages back for 5 s from when a Redirect was queued. They then went behind it, and the client hung up when it came to it.

**Fix.** A ping goes with the Redirect, and the 5 s count from its answer. A viewer is paced, so it never falls so far behind.

**Test.** `no_message_is_put_behind_a_redirect_that_the_player_has_yet_to_read`, in `node/src/front/talk_tests.rs`.

**Cost.** Messages for such a player can fail as `NO_LISTENER` during a drain. So they do for up to a minute if its client answers no ping.
