# S8. An owner that was cut off kept a revoked layer open

State: open.

**How it shows.** In `simulate 46000337 --hostile`, a split cut a region's owner off from both its followers. They elected another, which committed a revocation. 685 ms later the player, on the old owner's side, put an object on that layer.
A revocation must take effect within 250 ms.

**Cause.** [S2's fix](bug-s2-revoked-layer-in-a-split.md) shows a player nothing private while its avatar's region is silent. But an owner that is cut off goes on speaking until it steps down, after 1.2 s, and announces that later still. Its successor can commit after 0.6 s.

**Test.** `an_owner_that_is_cut_off_does_not_vouch_for_a_layer_that_its_successor_has_revoked`, in the simulator's `stories/revocations.rs`, is expected to fail.
