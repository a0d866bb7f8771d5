# H46. A server whose network is full is never found slow

**State:** fixed.

**Found by** a model tester of failing networks, on real processes.

**How it showed.** One of five servers had 25 Mbit/s of traffic, and its network narrowed to 10 Mbit/s. It kept its regions, and a small change took over 20 s for as long as that lasted. One link of 2 Mbit/s did the same.

**Cause.** A full link goes on delivering, so it counted as heard. A round trip counted only with three samples in half a second, which such a link doesn't give. And a server's word that it was slow would have waited behind the same backlog.

**Fix.** A link is judged by how long its envelopes wait (`mesh/src/backlog.rs`).

- A sender whose envelope is unanswered after 300 ms sends express copies, even if its kernel has taken everything. Each copy now has the envelope's number and its heartbeat.
- If an envelope is over 1 s behind its copy, the link is full. Both ends go through a third server for 30 s, and for twice as long after each relapse.
- A server with two full links, whose other ends have half as many troubled links or fewer, is slow for its network.

The age of the oldest unanswered envelope won't do by itself, since a paused host or a long way adds to it. Neither adds to the time between two lanes.

With the narrow network one change now takes 2.8 s, and the rest under 1 s. With the narrow link none takes 1 s.

**Tests.** `a_server_whose_network_is_full_either_way_gives_its_region_away` and `one_full_link_is_gone_round_and_is_tried_again_later`, in `host/src/host/fault_tests.rs`. The simulator has no express lane, so its seeds don't reach this.

**Cost.** A burst that waits for over 1 s on a sound link sends that link's traffic through a third server for 30 s. Two such links rest their server. Each return to a link that is still narrow delays its traffic again.
No link is judged while the server at either end is overloaded. The links between fronts are not judged.
