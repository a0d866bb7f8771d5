# H340. A session's changes wait after a recovery has lost its login

**State:** open.

**Found by** the fresh seed `950022232 --restarts`, on 76d9467f.

**How it showed.** A forced recovery lost a login, and another session took the avatar. The first session's changes then waited for 7 s, and it was closed with `AVATAR_GONE` while they had no answer.

That is from the trace. **No fix was tried.** The seed still fails, and is in no list, since none may excuse an unanswered change.
