# The job, and the number to watch

## Problem

Tell each of 300,000 moving viewers exactly which of 4 million objects it can see, and stream
their changes, with every change on two disks first, while machines fail. Many numbers could stand
for "doing well" here: changes a second, commit time, tick time, bytes. Each can be made to look
good while a player still sees the wrong world.

## Options

| number | what it misses |
| --- | --- |
| Tick time on the view server | Queueing, commit and feed. A server that is fed late ticks fast. |
| Time from *sending* a change to its acknowledgement | A bot that is held up sends late, and hides the hold-up. It also says nothing of viewers. |
| Mean lag | One viewer in a thousand is 300 people. |
| **Sight lag**, from the *scheduled* time of a change to the viewer's set agreeing, at its worst | Nothing that a player can notice. It needs a checker that knows the truth. |

## Choice

Sight lag, with state age beside it, checked against brute force in every benchmark. The limit is
250 ms. Once that holds, the number to raise is viewers per server core: the reference world has
1,172 viewers a server, and the goal is 3,000 a core.

The 250 ms were shared out before any code was written (these are estimates; what was measured is
in [past-runs.md](past-runs.md)):

| stage | at worst |
| --- | --- |
| waiting to be read by the gateway, once a step | 20 ms |
| waiting for the region's slot | 10 ms |
| commit on two disks, and the feed | 10 ms |
| waiting for the viewer's tick | 100 ms |
| writing the step's frames | 10 ms |
| left for handoffs, changes of server and bad luck | 100 ms |

Three things follow from it. A viewer gets one write a tick, since sockets cost more than the index
does. Nothing on the path waits for a second commit: the region that commits a change publishes it,
even as the object leaves. And regions and viewers run on different threads, so that a crowd can't
delay a heartbeat.

## Wrong guesses

We expected a new object to reach viewers only after its handoff from its home
region, two commits in all. Since any region can feed any server, the home publishes it at once,
and creation costs one commit like any other change.
