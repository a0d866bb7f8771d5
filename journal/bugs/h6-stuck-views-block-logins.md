# H6. Views that couldn't begin locked players out of healthy regions

State: fixed.

**How it showed.** With 293 players in a stopped region, a server refused all logins to its healthy regions. So it did for 33 accounts that connected and never logged in. With 1,600 in a stopped region, a bystander who teleported got no more frames.

**Cause.** Every view without a first frame counted as standing in the line for one, and 256 made the line full. A view whose avatar was behind its floor also kept its place at the head of the line, and used a turn in every step.

**Fix.** Only views that lack nothing but time are counted (`view-server/src/server.rs`). One whose turns have been in vain for a tick goes behind all others, and those take their turns in rotation.

**Tests.** `views_that_cannot_begin_keep_out_neither_a_login_nor_a_teleport` and the next test, in `view-server/src/server.rs`.

**Cost.** In a rush, logins count against the line only once their avatars have come, which is a few steps later than before.
