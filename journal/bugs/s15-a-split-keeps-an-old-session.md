# S15. In a split, a superseded session still writes

State: fixed for writes, and for a login into a stopped region. A revoked layer is kept for up to 9 s of a split, and on the large side the connection of a session with no layers stays open until the split ends. The journal had admitted it, and a model tester showed it on real processes.

**How it showed.** Ten seconds after a takeover, the old session deleted a chest on the small side of a split. It also kept a revoked layer's objects.

**The cause.** A session learned of either only from its avatar's region.

**The fix.** A session's changes to other objects need a lease from that region (`session/src/lease.rs`). It lasts for 2 s from when the region was asked. Without one they wait, and once the region has stopped their own regions refuse them, so a resend still gets a true answer. After 9 s without word, the connection is closed if the server is cut off or the player sees a private layer.

A server can't tell a split from a stopped region. Closing every such session, or closing sooner, would have thrown players out before they were told that a region has stopped. A client that finds no better server still has the objects that it had been sent.

**What we tried first.** The fence held only on a server that was cut off, so that a player whose avatar's region has simply stopped could go on changing other objects. That left the large side open, and [two more holes](s18-healed-split-frees-old-session.md).

No rule keeps all three promises. The large side can't tell a split from a crash of the small side, nor the small side from a crash of the large. So the old session stops, or the takeover is refused, or both write.
Refusing takeovers would lock players out for as long as most servers are down, and would not help a session that reconnects. We stop the old session. The simulator's judge of `UNAVAILABLE` now counts the avatar's region among those that a change needs.

**A login into a stopped region.** A tester had a second login move the avatar into a stopped region, and the first session stayed open until that region was back. The record waited in the outbox of a running region, where no touch reaches it.
That region's owner now tells every server of the takeovers in such an outbox, every 300 ms (`host/src/host/takeovers.rs`). The handoff may have arrived unconfirmed, and the session may have logged in again there. So a session ignores word that is older than the avatar's version as it knows it, and gives its region 1 s to contradict any other.
A session that has taken its avatar back in that short time, has then reconnected, and can't reach its region either, is closed for the earlier takeover.

We didn't answer touches from the outbox: a gateway sends them to the stopped region, behind the avatar's waiting moves. Nor does a Welcome close the old session, since the login may never be made.
The test is `a_login_that_takes_an_avatar_into_a_stopped_region_closes_its_old_session_within_2_s`, in the simulator's `stories/stopped_regions.rs`. It costs a walk through such outboxes three times a second.

**A region that stops just after a takeover** could no longer confirm what the old session's view had seen. The view's word now counts in the same way, if the connection has had a change accepted at a lower version. The test is `so_does_one_whose_region_stops_as_soon_as_it_has_published_the_login`.

**What can't be helped.** No rule closes the session in time in every case: a region can commit a takeover and stop, or be beyond a split, before the session's server has heard. The session then changes nothing, but stays open until that region is back.

**The tests** are in `node/src/front/split_tests.rs`.

**The cost.** Availability. A session whose avatar's region is stopped changes nothing, and in that region's failover its other changes wait too. When commits take over 2 s, they can take up to twice as long as the avatar's. A server that is cut off makes its players reconnect.
