# W234. A pinned player whose token names 64 layers can't log in

**State:** fixed.

**Found by** a model tester, [on real processes](../breaking-the-journal-and-instances.md#what-it-found).

**How it showed.** A service pinned a logged-out player, which succeeded. That player's legal token then had every login refused as `TOO_MANY_LAYERS`.

**Cause.** One number bounded both what a token may name and what a viewer may see. The pin and the token come from different places, so neither could be refused in time.

**Fix.** A viewer may see 65 layers, and only a pin can be the last. Tokens, logins and grants stop at 64 as before, so old logs replay alike. Dropping one of the token's layers would have been a silent wrong answer.

A frame may therefore list 65 layers, which an SDK of c9aa2778 takes for malformed. Only a player who could not log in before is sent such a frame.

**Tests.** `a_pin_is_seen_besides_all_the_layers_that_a_token_may_name`, in `region/tests/pins.rs`, which failed. `a_pinned_player_whose_token_names_all_the_layers_that_it_may_is_sent_frames`, in `cli/tests/sdk/instances.rs`. The checker no longer takes a full set of layers as a cause for refusing a pin. The simulator's tokens have three layers at most, so it doesn't reach this.
