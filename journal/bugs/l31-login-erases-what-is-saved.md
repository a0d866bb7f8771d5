# L31. A service's login, or a creation, erases what is saved for an avatar

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A support tool logged in as a player, and her reserved gold was gone. A player with a second token created and deleted an object with her avatar's id, and was rid of her rules.

**Cause.** Any birth of the id but a player's login cleared the saved avatar.

**Fix.** A service's login inherits all that it doesn't name, and leaves pending values for the player. A creation with such an id is refused as `WRONG_KIND`.

**What failed.** A login must name a place, so at first a tool's login still moved a jailed player. A place that was saved for the player, or that her rule held her to, now outranks it.

**Test.** `a_services_login_erases_nothing_that_it_does_not_name`, `a_services_login_lets_no_player_out_of_jail` and `no_object_takes_the_id_of_a_saved_avatar`, in `crates/region/tests/saved_avatars.rs`.

**Cost.** A game can't give an object the id of an avatar that has something saved.
