# S16. A seller finds what it has sold, and a camera gets a subscriber's frames

**State:** fixed, but an export doesn't keep what a part fell off.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A seller left a part on a sold car. When the buyer deleted its parent, or a service lent it out, the seller read where it had fallen, and on which layer. A camera's token was sent a service's subscription.

**Cause.** A part was out of its seller's reach only while it hung there. A view took its area from whatever avatar had its id.

**Fix.** A part that falls off another account's hidden thing stays out of reach while it is hidden, until a change names its parent, layer or owner (`rights::note_fall`). A player's view doesn't watch from a service's subscriber.

**What failed.** The first fix took a player's own crate away for good, once it had come off a friend's cart in a room that both saw. A player who has the layer now keeps the part, and any may delete it.

**Test.** `a_part_that_falls_off_a_hidden_thing_stays_out_of_its_sellers_reach`, in `crates/region/tests/carrying.rs`.

**Cost.** A region knows a player's layers only if it has the avatar, so from across a border the player can only delete such a part. A part that falls in public can still be read.
