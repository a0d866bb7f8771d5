# L302. One avatar's saved values make `import` refuse every export

State: fixed. It was found by `operator`, a model-run check of 0.3.0.

**How it showed.** 3,000 bytes awaited a player. A service logged in as the avatar, and reserved 3,000 more. Every later export was refused.

**The cause.** What awaits the player and what is reserved were each held to the limit, and a logout joined them unchecked. Lifting a rule could also bring back a longer value that it had hidden.

**The fix.** Each change that sets an avatar's values is judged by the whole that a logout would leave (`Inheritance::left_by`), and so is each update of a logged-out one. A pledge's room is counted in the same way.

**The tests.** `what_a_service_reserves_while_it_is_logged_in_must_fit_beside_what_awaits_the_player` and the next, in `region/tests/saved_avatars.rs`.

**The cost.** One more merge for each update of an avatar that a service is logged in as, while values await its player.
