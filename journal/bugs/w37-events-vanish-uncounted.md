# W37. Acknowledged events vanish uncounted

**State:** fixed, within the bounds below.

**Found by** a model tester of events, on real processes.

**How it showed.** With no fault. A player that was sent twelve events of 1,000 bytes and then teleported got eight. A subscriber missed thousands of a burst from 16,000 large objects.

**Cause.** An object took only 32 events or 8 KiB to its next region, and a viewer's next mirror has no other source. And a mirror's log dropped its oldest events beyond 64 MiB, before any viewer had had its turn.

**Fix.** From format 12 an object or a group takes all of its last second along, up to 1 MiB. That is forty times what a viewer's budget lets through at once, so the budget drops the excess, and counts it.
Of any older ones the record keeps a count for each run of like events, with its place, layer and radius. A view judges that as it would the events, and tells the viewer how many were dropped.
The log keeps every event for 300 ms, up to 512 MiB or a million. Beyond that a subscriber is told how many it may have missed.

**Tests.** `proof/simulator/src/simulation/stories/bursts.rs`, and `no_burst_pushes_an_event_out_of_the_log_before_a_subscriber_has_had_its_turn` in `crates/view/tests/view/events.rs`. No test reaches the log's upper bound.

**Options.** Numbering events would let a view count any gap, but the count would tell a player of events that it may not hear. Handing unsent events from view to view misses those that the old mirror has yet to get, and a plain border.

**Cost.** A handoff just after a burst is up to 1 MiB larger, and a flood can take 512 MiB of a server's memory for a moment. Players' caps keep them far below both. A player is still not told of what a log of over 512 MiB pushes out, nor of more than an object's last 256 runs.
