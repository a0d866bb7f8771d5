# D19. A low budget adds its wait to that of a stalled writer

State: open.

**How it shows.** In `simulate 400000964 --hostile`, a writer's client stood still for 7 s. A viewer with a budget of 4 kB a second had that writer's changes 5.5 s after they reached the cluster, and the promise is 5 s.

**Cause.** A viewer that has spent its budget gets each update in its turn, and [a lower budget makes the turns rarer](../rationing.md). After an outage of a region, a view sends all that it owes at once, since those changes have no time left.
But a writer's own stall is no outage, and a feed doesn't say how long a change has waited. So this takes a budget below about 6 kB a second, at which a turn can be over 5 s away.

**Why it is open.** No fix has been built. A turn for every object within 5 s would overrun the budget that the client has asked for. Otherwise each change would have to carry its age through the log and the feed, and a client that had stalled would have to tell that age.

**Test.** `a_viewer_with_a_low_budget_has_a_stalled_writers_changes_within_5_s_of_their_coming`, in `proof/simulator/src/simulation/stories/budgets.rs`, is expected to fail.
