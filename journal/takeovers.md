# A view tells its session of a newer login

## Problem

A superseded session must be closed within 2 s. One that never changes its avatar, such as a subscriber, learned of its successor only from a touch, every 1.7 s. It then had 1 s for its last answers, and a busy one
always had another change under way. So it stayed for up to 2.8 s, and made 100 to 250 writes beside its successor.

## Options

1. **Touch more often.** Each touch is an entry in a log, for every idle viewer.
2. **Have regions refuse the old session's changes.** Only the avatar's region knows of the login, so every change to another region would wait for a read.
3. **Have the view say so.** Its mirror already knows which session is logged in as each avatar. It may be behind, so the session only touches at once, and the region decides.

We built the third. It costs one look-up in a hash map for each viewer in each tick.

Once the region has said so, the session takes no more requests, and ends when the earlier ones are answered. We didn't refuse the later ones as `SUPERSEDED`: a resent change may have been made before, and a refusal says that it never was.

In `node/src/front/takeover_tests.rs` a busy subscriber stayed open for 1.74 s at the first moment tried. It is now closed within 400 ms at each of five, and is told of every change that it made.
Changes that it sends in those few ticks are still made.
