# W305. A player's login is refused during a deal

State: fixed. It was found by `economy`, a model-run check of 0.3.0.

**How it showed.** With 3,000 reserved bytes, 1,000 of the login's own and a deal that added 200, the login was `RESERVED`.

**The cause.** A login left out its own properties to make room for the saved ones, but not for the pledged ones.

**The fix.** It makes room for those too.

**The tests.** `a_player_cannot_take_the_room_that_a_pledge_needs_nor_undo_it_by_a_login`, in `region/tests/deals.rs`.

**The cost.** Such a login loses one of its own properties, even if the deal is then refused.
