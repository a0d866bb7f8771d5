# L27. An update of a logged-out avatar is acknowledged and dropped

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A service gave a logged-out player a hat with `isForAvatar`. It was acknowledged, and the next login had no hat.

**Cause.** After each update, the saved avatar was trimmed to what its rules protect.

**Fix.** An avatar's inheritance has two parts (`region/src/inheritance.rs`). *Protected* values last as long as their rule. *Pending* ones last until the player's next login. What can't be saved, such as a rotation, is refused.

**What failed.** Testers broke the first fix in three ways. A gift that left no room for the login's own outfit had every login refused, so the login's own values now give way. An update was dropped while a service was logged in as the avatar, if nothing else was pending. And an id stayed taken once all its values had been cleared.

**Test.** `crates/region/tests/saved_avatars.rs`.

**Cost.** Format 12 stores the pending values. An unreserved value still lasts for one login only, so a gift during the grace period goes with that login.
