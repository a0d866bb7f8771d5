# H80. Transfers that keep failing hold up a drain, and the client's calls

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** With players on a round trip of 800 ms, a drain had not ended after 50 s, and a call took 11 s. Players who could reach no other server had no outcome for their calls in 40 s.

**Cause.** A transfer is good for 3 s, and a draining server offered a viewer nothing else. The SDKs hold calls back during a transfer, and each reminder began another.

**Fix.** After six offers that the client had no outcome to wait for, the server sends plain Redirects. Those have no time limit of the server's, and hold no call back.

Dropped on paper: having the SDKs fall back by themselves. The server would not know to hold messages back, and released clients would stay as they are.

**Test.** `a_viewer_whose_transfers_keep_failing_in_a_drain_is_sent_on_without_one_and_can_still_call`, in `node/src/front/talk_tests.rs`.

**Cost.** Such a viewer's set stands still for over a round trip as it moves. One that can't move gets its messages up to 5 s late.
