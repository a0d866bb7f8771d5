# H340. A session's changes wait after a recovery has lost its login

**State:** fixed.

**Found by** the fresh seed `950022232 --restarts`, on 76d9467f.

**How it showed.** A forced recovery lost a login, and another session took the avatar. The first session's changes then waited for 7 s, and it was closed with `AVATAR_GONE` while they had no answer.

**Cause.** No region will vouch for a session that it doesn't know, so the session's changes to other objects wait at the fence until it ends, as those of a superseded session do. It ends 3 s after its connection began, which leaves time to resend a logout.
But its view went on following the avatar, which the other session was moving about. The client was sent after that view, and the 3 s began again on each new connection. An avatar that changed servers every second or two would have kept it open for ever.

**Fix.** A session that has lost its avatar is no longer sent after its view (`Avatar::is_past`). It can still be sent away from a server that is unfit or draining.

**Failed attempt.** Refusing the waiting changes as `UNAVAILABLE` gives each an answer, but an untrue one: no region has stopped. The simulator's audit of refusals rightly failed it.

**Tests.** `a_session_that_no_region_knows_is_closed_though_its_view_keeps_following_another_sessions_avatar`, in `node/src/front/login_tests.rs`, and the seed.

**Cost.** Such a session's frames are relayed for its last 3 s. The session's end still doesn't say whether its last changes were made.

## A replaced session whose second login is refused, which is open

`970033132 --hostile` shows it. A session logs in, reconnects, and sends another login, which is refused. Its changes to other objects wait at the fence for 11 s, and it ends with them unanswered.
By the record and the code, another session has taken the avatar meanwhile. But a region gives the same answer to a session whose only login was refused, and that one has 10 s to try another. No fix was tried.
