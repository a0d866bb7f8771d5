# H28. A tested folder makes the live servers exit

State: fixed.

**How it showed.** A test of a backup forced recovery on one server, and then started empty servers under the other two names, as the guide says. That folder joined the live world while the directory was down.
Both live servers exited, saying that their names had been given to other data folders and that they should be left off. Every region stopped.

**The cause.** A server believed a peer's word that it had been replaced before it looked at that peer's history.

**The fix.** That word counts only from a peer whose history neither contradicts this server's nor is disproved by it (`take_greeting`, in `server/src/peers.rs`). The tested folder now halts alone.

**The test** is `a_peer_from_another_past_is_not_believed_that_this_server_was_replaced`, in `server/src/peers/tests.rs`. On real processes the live servers went on with all 140 objects.

**The cost.** A server that was truly replaced, and whose history contradicts the others', no longer exits on meeting them. It gets no link, and halts by the rule for histories, as it always did when it reached the directory first.
