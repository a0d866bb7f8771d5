# W58. A transfer on a slow link loses messages

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** With no fault, a player on 100 kbit/s never got 18 messages that were `DELIVERED` during a transfer.

**Cause.** The new connection took messages once it had adopted the view. The client was over 4 s behind on the old one, so it gave the transfer up, and closed the new one unread.

**Fix.** Messages wait until the client has reported a frame or answered a ping on the new connection.

**Test.** `nor_on_a_transfers_new_connection_until_she_reads_that`, in `node/src/front/talk_tests.rs`.

**Cost.** A message during a transfer takes one more of the player's round trips.
