# The checker overlooks that a service has moved a part with a movement rule

**State:** fixed. The checker was wrong.

**Found by** `77130067 --rules` and `77130179 --rules`, as `wrong_state`. `8420054 --rules` found it again.

**The promise.** A part comes off a thing that goes back from a parcel if a service "has hung it on *or moved it* there" with a movement rule. Outside a parcel, such a change gives the whole thing a new place to go back to.

**The traces.** In all three, a service gave a slow part another offset, and kept its parent. In the first that was on a parcel, and the part later came off at its share of where the thing was picked up. In the second it was clear of parcels, and the thing later went back to there.
The third is like the first. It looked like a fault in deleting a parent, since the checker calls every such fall `ParentDeleted`. But that deletion was refused: the parent fell from a hand as its holder changed. Its recorded history fails the old checker, and passes the fixed one.

**Cause.** `may_slow` in `truth/groups/leaving.rs` knew a new parent and a new rule, but no new offset.

**Fix, and why it is as strict.** A new offset now counts as a new parent does, and only if the part or its load has a movement rule. The part may come off where the service put it, or at its share of the thing's origin, but not where it was just before.
A first test showed an older gap: any place at which a service had slowed a part passed for the thing's origin, even on a parcel. Now it doesn't, if that parcel is surely closed to the player who holds the thing.

**Tests.** Two in `proof/checker/tests/promises/rules.rs`, with four histories that must still raise the alarm, and the seeds.

## A second gap: going back within an acknowledged version

In `77130561 --rules`, a player drove a vehicle onto a closed parcel, and a service sold it. The buyer put it on a private layer, which left the driver behind. So the vehicle went back, as promised, in the version that acknowledged the buyer's change.
The checker knew of going back only in a version of its own.

It now tries that too, but only after the plain reading has failed, and for a player's update that names a layer and no pose. A rider must be left behind by that very change, and the vehicle must have been on a parcel and be at its origin. `a_change_of_layer_puts_a_vehicle_back_only_from_a_parcel_without_its_driver_and_to_its_origin` has a history for each of those conditions.

## A third gap: the part that the service has just put on a parcel

In `5000000` and `7100933 --rules --economy`, a service hung a slow part on a thing that stood clear of parcels, so that the part was on one. The thing later went back to there. A region asks whether the thing was clear *before* such a change, and the checker asked about after.
It now asks about before, and only that. So it also no longer believes a new origin for a thing that only became clear by the change. `that_goes_by_where_the_pack_stood_before_the_service_moved_the_part` has both. The lock in the first seed had no part in it.
