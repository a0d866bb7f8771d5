# One planner for crowds, from counts

[The balancer's page](../crates/balancer/README.md#crowds) has the rules. This entry says how they came about. Every figure is one run unless it says otherwise.

## Problem

The balancer reacted to wall time, and its own moves take time. At c9aa2778 a concert of 10,000 to 15,000 fans on eight servers moved 113 to 249 connections a second.
On other machines, one server was given 1,123 views in a second, and a team in a cluster of 256 grew to 253. `need`, `teams`, `crowd`, `shedding` and `patches` each had rules that calmed the others'.

An earlier trial planned only a team's size from counts. In the simulator, on 64 servers, it took a team from 38 helpers to 13, and misses to between a seventh and a half.

## The prices

| price | what it rests on |
| --- | --- |
| A fan takes 1.5 seats | In `concert --servers 8 --slow-time 2`, 1,000 views took 21 to 22% of `frames_busy_percent` on servers with few of the city's viewers, and 18 to 19% on those with many. So a city's viewer is about 0.6 of a fan. |
| 4,000 seats a server | That run had about 5,500 seats taken on each server, with fronts and views 55 to 75% busy on two threads each. |
| A seat for 150 mirrored objects | A profile had 0.16 cores a server in taking the crowd in, and a seat costs about 0.5 ms a second there. |
| A seat for 12 changes a tick | The front's old ratio of a viewer to a change. |
| A seat for 140 owned objects | With 80, the owner had 2,430 views and a load of 70, where the helpers had 2,900 to 3,470 and 83 to 108. Its host has a thread of its own. With its whole cost counted, it would be about 50. |

**Equal servers.** The first probe sorted numbers, and took 161 to 194 µs on one busy machine. It was also too short to see a throttle. Now the work is a chain of multiplications that takes 4 ms, the best of up to 30 tries over five minutes counts, and a server within a factor of 1.4 of the median takes the median's figure.
The probe can't tell a wide core from a narrow one of the same clock. `--seats` is for that, and for a narrow network.

**Servers that share a machine** no longer divide its cores. Fewer seats would mean more helpers, on the same cores.

## The first version

77750106 has it. It was reverted, since the story `the_reference_concert_keeps_its_deadlines_on_eight_servers` refused logins. In that story three of the servers have half the speed.

| rule, each on top of the last | stale states | logins refused |
| --- | --- | --- |
| Seats alone | 159 | 10 |
| A member's share is its part of the crowd even while seats are left, and its intake has a budget | 640 | 2 |
| The mirror and the owner's commits count when patches are cut | 929 | 2 |
| A server whose seats would mostly go to the mirror is a last resort. Dropped | 3,791 | 0 |
| The mirror also counts when the team is sized | 0 | 11 |

**The refusals came from the simulator's thinning.** Up to 128 viewers of a cell share a step, and a thinned patch has 35 views in two or three cells. So two steps in five had all the work, and overran, and the cluster counted as full.
Dealing by lot had hidden that. With the batch scaled like the crowd, overruns fell from about 45% to under 10%, and refusals from 24 to none. [The change to the stories](test-changes.md#with-the-planner-from-counts) is noted.

## Each change since

| change | what it gained |
| --- | --- |
| A rush is told by its growth alone, and is planned for as if it went on for 30 s | We first priced a rush by the objects that enter its sets (94cc3849). On real servers that saw no rush, since the first fans see few others. After 30 s two servers had 5,900 views, 1,300 logins waited, and six servers stood idle. Now all eight are in the team within 3 s, and 3,000 views have moved by the time 18,000 are in. |
| Logins that queue while the crowd hardly grows double its demand | In that run logins fell to 50 a second, so the count would never have asked for more. Only a unit test has run this rule. |
| Four times the mean server's growth is no rush | Without it, two of the four cities in `a_city_that_is_short_of_cores_enlists_no_helpers` enlisted a helper as they filled. |
| A team with no room anywhere still opens views in their patches | In the balancer's own concert, 59% of fans had another server than their neighbour, and now under 25%. |
| A patch is wrong only as far as its member's count is too | A crowd of 3,000 that paces 12 m to and fro made 972 and 2,521 moves in two versions, and now under 10. |
| A large team grows once it lacks a fifth of its seats | Adding helpers one at a time made 18,400 moves for 12,000 fans on 20 small servers. Growing by a quarter ahead of need was tried too, and took 23 servers where 20 are allowed. |
| No cut is made for an error under the square root of a quota, and no stray goes to a member that is 12% fuller | In twelve lucks of the story above, runs with misses fell from four to one, and moves from 146 to 121 on average. That one, luck 1, has one late enter and one stale state with every rule that we tried. |
| Pricing the mirror twice as high. Dropped | Two of the twelve had misses. |
| A dead member's pieces go to all the others | In the balancer's test no survivor gets a quarter of its fans, and under a quarter as many views move afterwards. |
| A crowd's writers move by their own counts, and patches go by the changes of 20 s | See below. |
| The curve follows the index's cells, and cuts fall on round borders | **Not measured.** The concert's densest cells each have more fans than a server, so they are cut in any case. |

**Writers were a second loop.** With the planner in, the concert of 20,000 still moved 60 to 100 connections a second, where the rules before it had moved 26. Writers were shed by how busy a front was, so one of 25,000 changes a second hopped about every 2 s, and as motion began the owner had up to 460,000.
A hop is 200 seats, which is over a cut's tolerance. Each cut then changed how busy the fronts were. We found that in the metrics of two other runs, and did not trace the moves themselves.

## In larger clusters

These are the simulator's concert of 20,000, with equal servers. The story of the full size had then never run to its end.

| servers | helpers | |
| --- | --- | --- |
| 16 | 8 | clean |
| 32 | 7 to 16, as its story demands | clean |
| 64, with `--side 16` | 12 | clean |
| 256, with `--side 32` | 11, when about 15,000 fans were in | stopped there, unchecked |

**On 256 servers the city did enlist helpers:** six, in the half second in which all its players log in, and they went after 3 s. We think that the deciders had not yet heard of the other servers' growth, since idle peers speak only every few seconds. [That is mended](the-city-at-rest.md).

## Wrong guesses

- **That a full team can refuse logins by count alone.** We refused at two views for each seat, and ten kept seeds failed. A count that stays high refuses for good, and so would a capacity that is wrong by half.
- **That a mirror is cheap beside the views.** A planner that enlists just in time has its last helpers load when the team has the least slack.
- **That a headcount shows the demand.** A server that is short of time lets few in, so the count is lowest when help is most needed.
- **That a hot spot could pass on only its excess.** One rule now serves hot spots and crowds, and it evens the two servers out.

## What is left

- A rush beyond eight servers' seats is followed in steps, and each moves about a third of the views. A booking avoids that.
- A short rush leaves a larger team than it needs, since helpers go only once the rest have three times the demand.
- No story gives a server the wrong number of seats.
- Several crowds that share helpers each see the others' moves as other work. The balancer's tests settle, but nothing proves that they must.
- A member that loses some of its CPU keeps its patch until it is found slow.
- A server outside any team still sheds writers by time.
