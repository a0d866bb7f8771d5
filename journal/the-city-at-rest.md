# Why the full-size city moved its views

## Problem

[At full size](where-the-time-goes.md) the calm city named 45 helpers and displaced 29,000 views, and 63% of its misses seemed to have met no slow machine. The concert named 61, and displaced 51,000.

## What the reports show

We set each server's views, connections and load, second by second, beside its count of helpers and beside each witness's misses. No log said why a helper was named, so the causes are inferred. A decider now logs its counts.

**The misses were not spread.** 1,018 witnesses had some, but 50 had 69% of them, and the median witness had 95 of 2.9 million. The worst stood in the regions whose views had been moved.

| what happened | the evidence |
| --- | --- |
| **The coordinator moved 53 regions at once**, 30 s after the last login. It is a second controller, which counted a server as busy from about 2,100 viewers, and knew nothing of seats. | Servers 51 and 163 lost 2,600 and 500 views from 108 s on. Only 692 of the first's were shed to a helper. |
| It gave them to the emptiest servers, **which had the smallest machines**. Each rated itself at 4,000 seats, though its bots and its tunnel took over half of its four cores. | Those reached a load of 100 with 1,100 to 1,400 views. The machines of eight cores did with 3,200. |
| **Each taker took its new views for a rush**, and asked for eight servers' seats. The rule that excused a takeover lasted 5 s, and the views took longer. | Servers 39, 60 and 166 named 5 to 13 helpers each, from 116 s on. Server 24 stood in for a slow one, and named 25. Those counts run to the end of the samples, and so exceed the timed part's 45. |
| The busiest servers founded teams at 1.25 times their seats, on machines of seven and eight cores. | Six did as motion began, with 2,000 to 3,200 views. |
| **A miss names the server of the viewer's connection**, and not that of its view. A connection doesn't follow its view to a server that is late. | Server 189 had a load of 30 to 60, 118,000 misses, and 310 more connections than views. Server 60 then had 1,000 more views than connections, and a load of up to 575. So most of the 63% waited for an overfull taker, we think. |

In the concert, three helpers on machines of four cores had 46% of all misses. The rig had readied larger machines for helping, and then told all servers that they had the same seats.

**A wrong guess.** We blamed displaced views for the full networks. The four fullest had at most 16,700 packets a second, and all four machines had lost CPU to their neighbours. The busiest network had 27,400, and was never full.

## The changes

| change | what shows it |
| --- | --- |
| A rush is planned for no more viewers than its region will have avatars, by the mirror's count and its growth. That replaces the rule for takeovers. | `a_takeover_is_no_rush_however_long_its_views_take_to_come`. A crowd that returns after a restart also gets its whole team at once. |
| "The rest of the world is filling too" goes by the servers that have lately spoken. In a large cluster the others' counts are up to 4 s old. | With this alone, the simulated city on 256 servers still named five helpers, 0.3 s after its logins began. |
| If the decider's other regions fill too, a rush must last for three heartbeats. | Those five. Making every rush wait was tried first, and cost a dead helper's crowd more moves. |
| With four cores or more, a server founds a team at 1.6 times its seats. | A concert's servers held 5,500 seats at 55 to 75% on four threads. We put the city's busiest at 5,500. More seats would instead have shrunk every team. |
| The coordinator counts a server as busy from 1.5 times its seats, and gives none a region that would take it beyond that. | `a_server_keeps_what_it_has_the_seats_for_and_is_given_no_more_than_that` |
| A server that is short of time is asked to help last. No view moves by choice to a member that has no time left, unless its own server has even less. | Unit tests only. |
| The rig gives every server `--seats` for the cores that its bots leave: 2,012 on four, and 5,512 on eight. | The loads above. |

## A teleport and a distant slow server

A teleport's first frame waited for up to five steps until every region in sight had passed its [floor](ordering.md). That is about 85 servers at full size, so one slow machine cost every teleport 100 ms of its 250.

We first had it wait only for the regions next to the avatar. That broke the promise that a first frame has the nearest 200 objects, since in a sparse place those are up to a kilometre away. The audit saw it five to seven times a run.
It now goes ahead once the avatar sees 200 objects of its own region that are nearer than anything of the regions that lag. **In a sparse place it still waits** for up to 100 ms.
The floor still holds back each distant object until its own region has passed, so the rule of order is unchanged.
In the simulator, with a tower whose server is 80 ms away, the first frame took 134 ms. Among 250 objects it now takes as long as without the delay, which is about 32.

## On 256 simulated servers

The city enlists no helper, and the concert between 7 and 24. Both are clean. They take 5 and 13 minutes of one core, so the second runs only on request:

    cargo test -p meridian-simulator --lib on_256_servers -- --include-ignored

These servers are thin, and have no coordinator. So they don't show its part, which only its own tests do.

## A team that doubled

In the full-size concert the team went from 16 helpers to 36 in one step, as the last fans logged in. On 16 real servers in slowed time it went from 9 to 14, and the new log line says why:
420 logins of 19,561 were in line while the crowd hardly grew. That rule is for seats that are dearer than their price, and a team shrinks only at three times its demand.
It now needs a line at half of the members, which must have no room even without their logins.
