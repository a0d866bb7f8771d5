# W37. Acknowledged events vanish uncounted

**State:** fixed. In the largest bursts, the count is judged by where the last of the events happened.

**Found by** a model tester of events, on real processes.

**How it showed.** With no fault. A player that was sent twelve events of 1,000 bytes and then teleported got eight. A subscriber missed thousands of a burst from 16,000 large objects.

**Cause.** An object took only 32 events or 8 KiB to its next region, and a viewer's next mirror has no other source. And a mirror's log dropped its oldest events beyond 64 MiB, before any viewer had had its turn.

**Fix.** From format 12 an object or a group takes all of its last second along, up to 1 MiB. That is forty times what a viewer's budget lets through at once, so the budget drops the excess, and counts it.
Of any older ones the record keeps a count for each run of like events, with its place, layer and radius. A view judges that as it would the events, and tells the viewer how many were dropped.
The log keeps every event for 300 ms, up to 512 MiB or a million. Beyond that it keeps counts too, which are judged for each viewer (`view/src/event_log.rs`).

At first a record kept only its last 256 runs, and only a subscriber was told of what a full log pushed out. Such a log also took any later event with a lower stamp for a copy, and dropped it uncounted.
Now older runs are summed for each layer and life, with the last one's place and the widest radius. The log does the same beyond 262,144 counts, and forgets a stamp only once its count is a second old.

**Tests.** `proof/simulator/src/simulation/stories/bursts.rs`, and `no_burst_pushes_an_event_out_of_the_log_before_a_subscriber_has_had_its_turn` in `crates/view/tests/view/events.rs`. `a_player_is_told_of_the_events_that_a_full_log_pushes_out_but_not_of_hidden_ones`, there too, lost 92,082 of 600,001 without the counts. The sums have a test in `region/src/recent_events.rs`. Their story in `bursts.rs` passes without them, and only guards against counting twice.

**Options.** Numbering events would let a view count any gap, but the count would tell a player of events that it may not hear. Handing unsent events from view to view misses those that the old mirror has yet to get, and a plain border.

**Cost.** A handoff just after a burst is up to 1 MiB larger, and a flood can take 512 MiB of a server's memory for a moment. Players' caps keep them far below both. A sum may include events that the viewer has had, or was out of range of, but none from a layer that it can't see.
