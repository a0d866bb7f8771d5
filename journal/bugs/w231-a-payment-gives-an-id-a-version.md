# W231. A private value took an unused id away from version 0

State: fixed.

**Found by** `310000233 --hostile --economy`.

**How it showed.** A service paid a player who had never logged in. A change that expected version 0 was then refused as `WRONG_VERSION`, and the payment's answer named a version that the id had never had.

**Cause.** A new record begins at its home's floor, above all that the home has forgotten, and counts as at version 0 while it is unused. Any accepted change ended that, though a private one takes no version.
The floor is 0 in a new world, so the tests never saw it. It needs no recovery: one deletion, ten minutes earlier, will do.

**A wrong guess.** `4002271 --rules --economy` had shown the same, and the checker was given an excuse for it. That excuse is gone, and the seed passes without it.

**Fix.** A private change leaves a record unused. A salvage, which left unused records out, keeps those that have private values.

**Test.** `a_player_who_has_only_been_paid_is_still_at_version_0_in_a_world_with_a_past`, in `region/tests/private.rs`.
