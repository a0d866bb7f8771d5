# D15. A claim can be late if the avatar jumps just as the connection moves

State: fixed.

**How it showed.** In `simulate 55001413 --hostile --links internet`, a player who was 200 ms away claimed an object and moved it. Viewers saw that 30 ms late.

**Cause.** While a connection [moves to another server](../../docs/reference/protocol.md#moving-the-connection), the old server takes the client's changes for one more round trip. A claim needs the word of the player's view, which the old server can still ask.
But if the avatar jumps to another server's land in that very round trip, the view ends, and only the new server learned where the next one was. The claim was then made when the client sent it again, up to a round trip later.

The same happened with no jump if the answer was no, as in `263007097 --hostile --links internet`. The view had taken the new connection's name, and a mirror that finds no view gives only a yes.
So a change that was to be refused waited until it was sent again, and the player's later changes to that object waited behind it.

**Fix.** The old server now follows the view. The new connection names the old one whenever it opens a view, for as long as the old one can be open. With its first frame, that view tells the old connection where it is (`FromView::Reopened`).
The old connection puts its questions to the newest view that it knows of, by the new connection's name for it.

**Why a player gains no right.** The old connection asks the same question as the new one would, with the same clearance. It asks the same view, and only once that has written a frame, as the new one does.
So it gets the same answer. A view that has ended still gives only a yes. If the message is lost, the claim waits until the client sends it again, as before.

**Not built.** The old server could ask whichever server mirrors the place that the avatar is jumping to. But that mirror may be behind what the player has been shown, and the old server knows nothing of a jump that a service makes.

**Tests.** `a_distant_players_claims_are_made_in_time_although_it_jumps_as_its_connection_moves` and the two tests after it, in `proof/simulator/src/simulation/stories/distance.rs`. The seeds are kept in `seeds.rs`.

**Cost.** The links are in format 16. Each view that opens within 10 s of a move sends one more message.
