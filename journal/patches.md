# Patches of a crowd, and who gets helpers

[One planner](one-planner.md) has since replaced these rules.

## Problem

Three things were wrong with how servers shared their viewers.

- **A crowd was dealt by lot.** Neighbours share the work of their frames, and by lot each server has a thin sample of every neighbourhood. The concert's servers also ended with anything from 1,857 to 4,456 viewers.
- **A city that was short of cores enlisted helpers**: about 790 on 256 servers, which then moved 80,000 views. All measures of work are wall time, so a server that waits for its CPU seems full of whatever it does. A moved view counts as a rush, which asked for more helpers.
- **A real hot spot got none.** Help was capped by what a region's *frames* cost. But a city's viewer costs its front more than it costs the views, and a server with 3,579 viewers has them in four regions.

## Who gets helpers

| rule | why |
| --- | --- |
| A region's share of a server is that of its frames or of its sockets, whichever is more. The front's time is divided by counts: a viewer is worth 12 changes a tick. | A hot spot fills the front first. |
| A first helper is asked for by all the server's viewers, and is given the heaviest region. | No single region need be too much. |
| A busy host keeps a server from taking views, and makes it give none away. | A helper can't relieve a host, and adds a feed to it. |
| A region that weighs eight times a typical server's own views is a crowd, and is helped at once. | Counts don't grow when cores are short. |
| Anything less is helped only after 0.5 s, and only if most peers have had room and been on time for 3 s. | Then the shortage is this server's alone. |

`a_city_that_is_short_of_cores_enlists_no_helpers` gives six simulated servers 40% or 60% of their CPU. With a factor of four and no wait, each of its four cities still enlisted one or two helpers. We changed both at once, and none does.
A city's busiest region has about a third of the viewers of a small land, which we had not expected.

## Patches

The region's tiles of 4 m are put in order along a Hilbert curve, so any stretch of the curve is a compact piece of land. A view's place within its tile is drawn by lot, so one spot can be divided by the same rule.
Each member says in its heartbeat where 16 quantiles of its views lie. The decider merges those, and cuts the curve. Scanning its own mirror for avatars would have needed no message, but costs a cache miss for each fan.

These are the rules that we tried, on the balancer's own test, in which crowds gather over 10 s and each view costs the same. *Four crowds* have 6,000 fans in all, on eight servers that are then just over their target. The test allows 8,400 moves, and none once 20 s have passed.

| rule | moves of four crowds | what went wrong |
| --- | --- | --- |
| Equal room for all, recut whenever 15% out, strays always move | 7,800, and 608 later | Each recruit moved the cuts, and views chased them. The owners' reserve drove every crowd off its owner. |
| The same, with half a portion for the owner | 9,100 | |
| One patch each while the crowd grows, and no move until it has settled | 9,300 | Sixteen marks are too few to tell a surplus of 10%, so a lone crowd's 17 members were recut into 47 patches. |
| Recut only for a member that has too many, by its real count | 10,400 | Evening out counts pushes work onto members that are busy with other crowds, and they ask for help. |
| Recut only for a member that lacks room, and only down to what it has room for | 8,400 | In the simulator's concert, which has no slack, moving the strays made 4,900 states late. |
| **The same, and a team with no room deals by lot** | passes | |

So patches are a way to spend spare time on a lasting saving. A crowd that gathers slowly keeps its team at its target, and stays dealt by lot. One that comes in a rush has helpers to spare early, and most fans open in their patches.

A view stays until it is 6 m outside its server's patches. With 12 m, strips of mingled views covered much of the land. A session passes a patch's server over by lot when that has far less room than the others, since the cuts follow a rush only after a heartbeat.

## D6's slow server

One story failed because a server of half speed ended with 17 views, against at most 23 elsewhere. We had put that down to the lots, and to servers that keep their views for too long. Both were wrong: that server was not in the crowd's team.
Its 17 views were those of the city's busiest region, and it had room for them. The story now compares the team's members only.

## Patches against lots, on real servers

In [two pairs of runs](the-shell.md#runs), patches took 4% and 9% less CPU, and moved no more views. All four runs were late, so that settles little. Patches stay since they lost in neither.

## Patches for a team with no room

The simulated concert on eight servers loses its patches as its last fans come, since its team then has no room. We tried keeping them for new views only, which moves nobody.

| rule | pause when the owner is killed, in two lucks | the stories of crowds |
| --- | --- | --- |
| **By lot** | 2.2 and 1.2 s | pass |
| Keep the patches (10add244) | 1.4 and 0.6 s | Two logins were refused on uneven servers. |
| And favour a patch's server only while it has room (499db196, with later changes to slots) | 0.5 s, and 5.6 s with one late object | 96 states were late in another story. |

In the last, 71% of fans still had another server than their neighbour, since a server that is short of room is passed over. So lots stay. None of this ran on real servers.

Two things that the runs showed are still there. The owner ends with the most views, though its portion is a half, because it keeps those that came before each helper was enlisted. And after one kill, 31 of the owner's 44 views went to the one roomiest server.

## Dense crowds keep their patches

A crowd of 20,000 on eight servers never has room, so the rules above always dealt it by lot, where patches are worth the most. And the margin of 6 m made a steady stream of moves, which we think is why patches lost above.

| change | its own gain, on another machine |
| --- | --- |
| A crowd that weighs 3,000,000 or more keeps its patches. They are cut by counts while it grows, a view opens in its patch unless that server is overloaded, and the margin is 16 m. | 2.8 cores in the concert |
| The cuts count each member's other views. | Equal patches had left one front with twice the viewers of another. No gain in cores was measured for this alone. |

With a tenth of the fans on the wrong server, two thirds of the gain was lost. So a dense crowd is evened out by cutting again, and not by passing views on.
The simulator's crowds are thinned out a hundredfold, and never weigh enough to be dense. So only the balancer's own tests and real servers run these rules.
