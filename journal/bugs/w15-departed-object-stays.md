# W15. An object that had left a region just before that stopped stayed where it was

State: fixed.

**How it showed.** A barrel was deleted, or moved far away, and its region lost its majority 200 ms later. One mirror had lost those last deliveries. It kept the barrel where it had been for as long as the region was stopped, and sent it to players who logged in.
We found it with the stories of [W3](w3-deleted-parent-stays.md).

**Cause.** Only the region that an object left told the mirrors around its old place. The region that took it over, or its home after a deletion, was running and had the news, but didn't know whom that concerned.

**Fix.** A handoff carries the bounds that its objects had before they were sent. The region that admits it tells each mirror that those bounds reached, and that the new ones don't (`region/src/arrival.rs`, `feed/src/edition.rs`).

**Test.** `what_has_left_a_region_just_before_that_stops_is_not_kept_where_it_was`, in the simulator's `stories/former_children.rs`.

**Cost.** About 12 bytes for each handoff, and a look at each subscriber for each object that arrives. Mirrors hear twice of a deletion or a teleport.

A mirror that misses both regions' word, or a change that never left the stopped region, still has the object as it last heard of it. The guarantees excuse what a stopped region touches.
