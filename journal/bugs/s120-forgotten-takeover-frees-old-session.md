# S120. A takeover that the region has forgotten frees the old session's changes

**State:** fixed.

**Found by** a model developer, reading what [S18](s18-healed-split-frees-old-session.md) had left, and shown in tests.

**How it showed.** A laptop was away while twenty other sessions logged in as its avatar, and the last logged out. It came back, and its deletion of a chest was made.
And a session that kept its first connection through a split of over the retry limit had its lease renewed afterwards, whoever had its avatar.

**Cause.** A record remembered only 16 superseded sessions. It told an older one that the avatar had merely gone, which vouches for the session's waiting changes. And "I don't know this session" vouched for any session that had brought no set, though it had logged in on that very connection.

**Fix.** A record remembers each superseded session for as long as it has that session's receipts (`region/src/record.rs`). So a touch by one is answered `SUPERSEDED`, or as a stranger's. The latter vouches for no session that a region has known (`session/src/avatar.rs`).
A session that resumes with no set after it has been forgotten counts as one that has yet to log in, and can do what a new session with its token could.

**Tests.** `nor_when_many_more_sessions_have_come_and_gone`, in `node/src/front/split_tests.rs`, and `a_region_that_has_forgotten_a_session_which_was_logged_in_does_not_vouch_for_it`, beside the fix.

**Cost.** One more id in the record for each session that has a receipt there.
