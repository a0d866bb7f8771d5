# S8. An owner that was cut off kept a revoked layer open

State: fixed. [Feed leases](../feed-leases.md) have since replaced the word that an owner is unsure.

**How it showed.** In `simulate 46000337 --hostile`, a split cut a region's owner off from both its followers. They elected another, which committed a revocation. 685 ms later the player, on the old owner's side, put an object on that layer.
A revocation must take effect within 250 ms.

**Cause.** [S2's fix](s2-revoked-layer-in-a-split.md) shows a player nothing private while its avatar's region is silent. But an owner that is cut off went on speaking until it stepped down, after 1.2 s, and announced that later still. Its successor can commit after 0.6 s.

**Fix.** An owner that has not reached a majority for 500 ms, which is less than any follower waits before it votes, says at every step that it is unsure (`disclaim_where_unsure` in `host/src/host.rs`).
A mirror then takes that region for silent, until 300 ms after the last such word or until another owner speaks. Elections are as they were.
The 500 ms run from when the owner sent a heartbeat, whose answer echoes its clock (`replication/src/replica/lease.rs`). At first they ran from when the answer came, so answers that were held up prolonged the owner's word by as much.

**Tests.** `an_owner_that_is_cut_off_does_not_vouch_for_a_layer_that_its_successor_has_revoked`, in the simulator's `stories/revocations.rs`, failed at each of its twelve moments of splitting. The seed is among those that every change must pass.
`but_answers_that_come_late_do_not`, in `replication/src/tests/stories.rs`, shows the late answers.

**Cost.** Feeds have a new kind of page, and each region's heartbeats and their answers are 8 bytes longer. A player that sees anything private also gets no frames while both followers of its avatar's region take over 400 ms to answer.
