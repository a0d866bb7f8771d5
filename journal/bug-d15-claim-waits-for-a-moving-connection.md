# D15. A claim can be late if the avatar jumps just as the connection moves

State: open.

**How it shows.** In `simulate 55001413 --hostile --links internet`, a player who was 200 ms away claimed an object and moved it. Viewers saw that 30 ms late.

**Cause.** While a connection [moves to another server](../docs/protocol.md#moving-the-connection), the old server takes the client's changes for one more round trip. A claim needs the word of the player's view, which the old server can still ask.
But if the avatar jumps to another server's land in that very round trip, the view ends, and only the new server learns where the next one is. The claim is then made when the client sends it again, up to a round trip later.

**Why it is open.** No fix has been built. The old server would have to follow a view that is no longer its own, or hand its waiting changes to the new one. Either alters how a player's rights are checked, for a delay that needs three things to coincide.

**Test.** `a_distant_players_claims_are_made_in_time_although_it_jumps_as_its_connection_moves`, in `proof/simulator/src/simulation/stories/distance.rs`, is expected to fail.
