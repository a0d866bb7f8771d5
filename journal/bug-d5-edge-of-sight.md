# D5. A pair at the edge of sight stays wrong if its writers are at different distances

State: open.

**How it shows.** A distant player rides beside loose cargo that a service moves, and the cargo stays out of the player's set for seconds. The bench counts these as `skewed_misses`.

**Cause.** The cluster pairs places as they arrive, and the distant writer's arrive a whole change later. [The entry on distance](distance.md#what-still-misses) has the details.

**Test.** `a_distant_player_keeps_sight_of_loose_cargo_that_a_service_moves_beside_it`, in `proof/simulator/src/simulation/stories/distance.rs`, is expected to fail. Pairing places by the time they were sent has not been tried yet.
