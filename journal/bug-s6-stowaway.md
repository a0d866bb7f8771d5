# S6. A stowaway had a driver's legal changes refused

State: fixed.

**How it showed.** Eve boarded Bob's car at an offset of 500 m, where he couldn't see her. Each gentle bend then swung her faster than the cap allows, and was refused. On his cup, she kept him from picking it up, since the group would have been too wide. He had no right to take her off.

**Cause.** Boarding needs nobody's consent, and yet the rider's place counted against the driver.

**Fix.** A rider who has boarded by itself pays for its own swing, from its own allowance (`region/src/toll.rs`). So it can't use up the driver's walking or teleports either. If it can't pay, or if it would make the group too wide or too deep, the player's change is made and the rider is detached where it was.
A service's change is still refused, since a service can take riders off, and wouldn't expect to lose them unasked.

**Tests.** `a_rider_pays_for_its_own_swing_and_is_left_behind_if_it_cant` and the next test, in `region/tests/rights.rs`. The checker accepts a rider that is left behind only if the group would have been too large.

**What a rider can still do.** The rules that protect riders and keep the caps still hold for a vehicle that has one. It has a cap on its speed, it can't be attached to a private group, and it can't change layers while the rider carries something that has a holder.
