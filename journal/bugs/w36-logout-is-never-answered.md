# W36. A logout is made, and never answered

**State:** fixed.

**Found by** a model tester of sessions, on real processes.

**How it showed.** A player logged out during a transfer, or its connection broke just after a boarding and a logout. It resent them, and was closed as `AVATAR_GONE` without the answers.

**Cause.** The new connection ended as soon as it found the avatar gone and had no request at its gateway. The resent changes were still on their way, or waited for the view's word.

**Fix.** A connection whose avatar is gone gives its client 2 s from the Watch or the transfer to resend. Changes that wait for the view count as unanswered, and a logout on its way is waited for as a login is.

**Test.** `crates/node/src/front/logout_tests.rs`.

**Cost.** A client that comes back to an avatar that has expired is told up to 2 s later.
