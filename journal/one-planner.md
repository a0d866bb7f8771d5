# One planner for crowds, from counts

**It is not in the product.** 77750106 has the code, and the commit after it reverts that. It fails one of the simulator's stories and four of the balancer's tests, and no real server has run it.

## Problem

The balancer reacts to wall time, and its own moves take time. At c9aa2778 a concert of 10,000 to 15,000 fans on eight servers moved 113 to 249 connections a second.
On other machines, one server was given 1,123 views in a second, and a team in a cluster of 256 grew to 253. `need`, `teams`, `crowd`, `shedding` and `patches` each have rules that calm the others'.

An earlier trial planned only a team's size from counts. In the simulator, on 64 servers and another machine, it took a team from 38 helpers to 13, and misses to between a seventh and a half. Two stories failed with it.

## The design

| part | rule |
| --- | --- |
| seats | A server has 2,000 for each core, up to two cores. Servers with the same kernel divide its cores. A fixed sort is timed at start, and the quickest of 50 tries scales the seats by 0.25 to 1.25. |
| a view | It takes one seat, and one more for 15,000 objects in its set. So a fan takes two. |
| the team | `Plan::next` covers the headcount and 1.5 s of growth. A server with under a quarter of its seats free is asked only for a crowd of five times its own views. Spare helpers go together after 3 s. |
| patches | One stretch of the curve for each member, such that all are equally full. A mirror counts as a seat for 50 objects, and the owner gives up a seat for 25 of the crowd's. The cuts stay until one is wrong by a tenth of its server's seats. |
| moves | A view opens in its patch, and moves once it is 16 m outside, or if its server is 15% of its seats over its share. A member is sent at most about a quarter of its seats in a second. |
| lateness | A member that is behind is passed over for new views. That changes no plan. |
| logins | A welcomed login never waits for room. |

It deletes `need.rs`, `shedding.rs` and the division of a server's time among regions: 645 lines added, and 1,153 removed.
None of its constants has been measured on real servers. The probe took 161 to 194 µs in five runs on one busy machine, so its seats would differ by a fifth between equal servers.

## What was tried

The story is `the_reference_concert_keeps_its_deadlines_on_eight_servers`, in which three of the servers have half the speed. It passes with the rules that go by time. Each row is one run of one luck, so small differences mean nothing.

| rule, each on top of the last unless it says otherwise | stale states | logins refused | elsewhere |
| --- | --- | --- | --- |
| Seats alone. A view that is to move has a chance of 0.3 a second. | 159 | 10 | Of the balancer's 40 tests, 8 fail. Strays were still moving 20 s after the crowd had gathered. A server with 90% of its seats taken was never asked, beside helpers at 300%. |
| A member's share is its part of the crowd even while seats are left. Its intake has a budget. A full server helps a great crowd. | 640 | 2 | 1 test fails. |
| The mirror and the owner's commits count when patches are cut. | 929 | 2 | The slow servers end with 10 to 13 views, and the fast helpers with 40 to 49. |
| A server whose seats would mostly go to the mirror is a last resort. Dropped. | 3,791 | 0 | |
| The mirror also counts when the team is sized, so helpers come earlier. No refusal by count. | **0** | 11 | 4 tests fail. `every_seed_that_was_fixed_passes` passes. |

With the last row the other five stories of crowds pass, and so do the two in which a city must enlist no helper. One of the five was changed for that: in luck 3 no slow server was in the team, and it had assumed one.
The rest of the stories and kept seeds were not run on it.

## Wrong guesses

- **That a full team can refuse logins by count alone.** We refused at two views for each seat. Ten kept seeds had failed with refusals when we stopped the run, and six of those never came to rest, since a count that stays high refuses for good. A capacity that is wrong by half would do the same to a real cluster. The seeds that were fixed pass without this rule.
- **That a mirror is cheap beside the views.** In the story it takes a quarter of a slow server's views thread, and over half while it loads. In the third row, the slow servers were enlisted in the last 5 s of the logins, and the first row's misses fell in the same seconds. A planner that enlists just in time has its last helpers load when the team has the least slack.

## What is left

1. Trace the 11 refusals. We suspect `is_cluster_full`, which still goes by time.
2. A hot spot of 1,300 views on 1,000 seats keeps 751, where it should pass on only its excess. Two crowds make one more move after they have settled, and pacing fans make 38 where 10 are allowed.
3. Measure seats on real servers, for the city and the concert, on 8 and 16. Counting the mirror in a team's size may enlist all 16. Count writers' changes too.
4. Refuse by count only together with a sign that the team is really short.
5. Cut along cells' borders. Cuts now fall anywhere on the curve.
6. Box `ToHost`'s announcement, which has grown past clippy's limit. Plant `idle-servers-are-never-asked`, `room-goes-by-what-is-sent` and `a-server-takes-every-view-and-sheds-slowly` again, and rewrite the guides.

A booked crowd would be a least demand in `Trend::demand`.
