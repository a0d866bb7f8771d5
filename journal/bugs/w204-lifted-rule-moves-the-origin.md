# Lifting a part's movement rule changes where its thing goes back to

**State:** fixed. The servers were wrong.

**Found by** `77130532 --rules`, as `wrong_state`.

**How it showed.** A player held a thing with a slow part. A service lifted the part's rule. When the thing was later left on a parcel, it went back to where it had been at that moment, and not to where it was handed over.

**Cause.** `trespass::follow_slow_part` asked whether the part or its load had a rule, of a forest that still had the part's old one.

**Fix.** It asks only the load, and takes the part's own rule from the change. Entries up to format 12 keep the old rule.

**Tests.** `lifting_a_parts_rule_gives_its_thing_no_new_place_to_go_back_to` in `crates/region/tests/carrying.rs`, and the seed.
