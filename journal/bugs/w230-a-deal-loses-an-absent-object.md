# W230. A deal was made, but one of its objects was gone

State: fixed.

**How it showed.** An object was in a deal, and on an excursion to another region. Its parent was deleted with its children. The deal was made, so the buyer paid, and the object was deleted as it came back.

**Cause.** A deletion spares a pledged child. But an absent child is judged by its stand-in, which had no pledge.

**Fix.** A stand-in has its record's pledge, without the values. That is exact, since no pledge is given or settled while its record is in a handoff. `Record::delete` now asserts that it deletes no pledged object, so the simulator stops at any other way.

**The other ways, by reading.** Every writer's change passes `pledge::guard`. What else alters a record is a logout, an expiry, the end of a term, a fall from a parent, and going back from a parcel.
None touches what a deal may name: an avatar has no owner, and its reserved and private values outlast a logout. A forced recovery may still leave a deal half undone, as the guide says.

**Test.** `an_object_that_is_in_a_deal_outlives_its_ancestor_though_it_is_away_just_then`, in `region/tests/excursions.rs`, for the object that travels and for its child.
