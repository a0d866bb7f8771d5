# S2. A revoked layer stayed open for as long as a split lasted

State: fixed.

**How it showed.** A layer was revoked on the small side of a split. On the large side a mirror still had the old avatar, so the player was sent new secrets there, and could put objects on the layer.

**Cause.** A view saw by whatever avatar its mirror had, however long ago the avatar's region had last been heard from.

**Fix.** A player that sees any private layer, or rides on one, gets frames and answers about its sight only while the mirror is current for its avatar (`Mirror::is_current`, and `may_show` in `view-server/src/mirror_state.rs`).
That means that the region which has the avatar, or is about to get it, has an owner whose feed has spoken in the last three heartbeats. This holds for a session that stays connected as well as for a new one.
A server that wakes from a pause of over six heartbeats trusts no feed for three more. At first it did, and in one hostile seed a deposed owner woke and let a player read an object on a layer that it had lost.
The checker no longer lets a fault excuse the use of a revoked layer.

**Tests.** `node/src/front/layer_tests.rs`, and the simulator's `stories/revocations.rs`.

**Cost.** Such a player's whole set stands still while its avatar's region has no owner, even for the second or two of a failover. Before, it went on seeing the neighbouring regions. Its changes that need its view are refused as `UNAVAILABLE` after 2 s.
An owner that is cut off still vouched for the layer until it stepped down, which was [S8](s8-deposed-owner-vouches-for-a-layer.md).
While an overloaded cluster stretches its timeouts, it stretches these too.
