# S16. A seller finds what it has sold, and a camera gets a subscriber's frames

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A seller left a part on a sold car. When the buyer deleted its parent, or a service lent it out, the seller read where it had fallen, and on which layer. A camera's token was sent a service's subscription.

**Cause.** A part was out of its seller's reach only while it hung there. A view took its area from whatever avatar had its id.

**Fix.** A part that falls off another account's hidden thing stays out of reach while it is hidden, until a change names its parent, layer or owner (`rights::note_fall`). A player's view doesn't watch from a service's subscriber.

**Test.** `a_part_that_falls_off_a_hidden_thing_stays_out_of_its_sellers_reach`, in `crates/region/tests/carrying.rs`.

**Cost.** Such a part still counts towards its player's objects, and only a service can delete it. A part that falls in public can still be read.
