# S6. A stowaway had a driver's legal changes refused

State: fixed.

**How it showed.** Eve boarded Bob's car at an offset of 500 m, where he couldn't see her. Each gentle bend then swung her faster than the cap allows, and was refused. On his cup, she kept him from picking it up, since the group would have been too wide. He had no right to take her off.

**Cause.** Boarding needs nobody's consent, and yet the rider's place counted against the driver.

**Fix.** A rider who has boarded by itself pays for its own swing, from its own allowance (`region/src/toll.rs`). So it can't use up the driver's walking or teleports either. If it can't pay, or if it would make the group too wide or too deep, the player's change is made and the rider is detached where it was.
A service's change is still refused, since a service can take riders off, and wouldn't expect to lose them unasked.

A second reading then showed that a rider could still keep a car from a private layer, by wearing a hat, or from docking on a private ship. Such a rider is now left behind too (`guests_for`, in `region/src/rights.rs`).

**Tests.** The last tests of `region/tests/rights.rs`, from `a_rider_pays_for_its_own_swing_and_is_left_behind_if_it_cant`. Two older ones expected `FORBIDDEN` there, and now check that the rider stays where it was, on its own layer.
The checker accepts a rider that is left behind only for the group's size or for a right. It knows nothing of swings.

**What a rider can still do.** It counts towards a group's 256 objects, so a crowd can fill a vehicle. And a vehicle with a rider has a cap on its speed, which an empty one hasn't.
