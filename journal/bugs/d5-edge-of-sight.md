# D5. A pair at the edge of sight stays wrong if its writers are at different distances

State: tried and failed.

**How it shows.** A distant player rides beside loose cargo that a service moves, and the cargo stays out of the player's set for seconds. The bench counts these as `skewed_misses`.

**Cause.** The cluster pairs places as they arrive, and the distant writer's arrive a whole change later. [The entry on distance](../distance.md#what-still-misses) has the details.

**The attempt.** We paired places by the time they were sent. Each session held a move back until it was a set age, counting half of its client's round trip. This is the test below, with the player at several distances.

| age at which a move goes on | 160 ms away | 200 | 220 | 300 | 400 | median time to an answer |
| --- | --- | --- | --- | --- | --- | --- |
| at once, as now | right | late | late | late | late | 42 ms |
| 60 ms | right | right | right | late | late | 102 ms |
| 100 ms | right | right | right | right | late | 142 ms |

Even 60 ms uses up all the time that near players have to spare. Two stories of crowds that pass today then missed deadlines, one of them 191 times, with no distant player in the world. In 300 hostile seeds it made no difference.
It also breaks the promise that a distant client makes nobody else later. So it traded a rare miss at the edge of sight for misses anywhere in a busy world, and we took it out.

Holding back only the distant player's own view would spare the others, but was not built. It mends only half of the cases, since a near viewer has the same trouble with a distant player that it watches.

**No server can mend it at every distance.** Let a player with a round trip of R and the cargo each take a stride every 100 ms, so that the cargo is in sight only from the place of the same stride.

1. Cargo that is in the set may be at most 250 ms old, plus half of R − 120. A frame takes half of R to arrive. So when it leaves, it must have every stride of the cargo that is over 190 ms old.
2. It can name no stride of the player that is less than half of R old.
3. So if R is 580 ms or more, the cargo in any frame is at least one stride ahead of the player, and out of its sight. A frame may not send a state that is out of sight from the place that it names.

The cargo is therefore either late or stale.

**What to do.** [Attach](../../docs/building/attachments.md) both the player and the cargo to the vehicle.

**Test.** `a_distant_player_keeps_sight_of_loose_cargo_that_a_service_moves_beside_it`, in `proof/simulator/src/simulation/stories/distance.rs`, is expected to fail.
