# D131. A deep overload sent clients from server to server

**State:** fixed. It was the cause of the longest pauses of [D3](d3-overload-freezes-near-objects.md) in the simulator. D3 stays open.

**Found by** a model developer, who traced the story of all servers at an eighth of their CPU.

**How it showed.** In two cities of eight, near objects stood still for 19 s or more of a squeeze of 20. In one of them, 27 clients lost their servers 29 times, and connections and new views took a third or more of the CPU.

**Causes.**

- A front that took over 1.5 s for a step believed that it had been paused. It closed its clients' connections and rested. The clock for timeouts should have been stretched, but the front hears of an overload only between steps.
- A Welcome didn't ask for patience. That waited for the end of the step, so the client gave its new server up 1.5 s after the Welcome, and went to the next.

**Fix.** While the host says that most servers are overloaded, the time since the front's last step is no absence. A Welcome brings the silence that other clients have been told, and in an overload its credit too.

**Tests.** `a_step_of_two_seconds_passes_for_a_pause_only_if_the_cluster_keeps_up` and `a_welcome_in_an_overload_asks_for_patience_since_the_next_step_may_be_seconds_away`, in `node/src/front/overload_tests.rs`.

**Cost.** A server that really is paused during a general overload may read its departed clients' changes when it wakes, and take no rest.
With the rule for the Welcome, `12400309 --overload` takes another course, and has states that are 333 ms old or so until 5.3 s after its squeeze. It passed before. Those misses come as services move to another server, and were not traced further.

## What else was tried

Each cell has the mean and the longest pause, in seconds. The cities are the first eight of the stories in `overload.rs`. The fresh seeds are the 72 with deep squeezes among the 300 from 12300000 and the 600 from 12400000.

| rules | all at 12% | all at 20%, and a crash | fresh seeds | of those, over 5 s |
| --- | --- | --- | --- | --- |
| none | 9.9, 19.9 | 7.4, 13.8 | 4.3, 8.8 | 19 |
| the Welcome alone | 9.9, 19.9 | 7.3, 15.1 | | |
| **both** | 7.1, 8.9 | 6.5, 8.9 | 4.3, 8.8 | 19 |
| and 12 s of patience from a stretch of 2 | 6.3, 8.1 | 6.5, 8.6 | 4.2, 8.5 | 18 |
| or from any stretch | 6.4, 9.0 | 5.9, 8.9 | 4.1, 8.6 | 13 |
| that, and *rounds* | 6.2, 8.5 | 5.9, 8.5 | 3.9, 6.8 | 13 |
| those, and no spares at all | 5.1, 6.9 | 5.5, 8.1 | | |

So the fix ends a collapse, and makes a pause of over 5 s no rarer. The full patience from any stretch does make it rarer. It was left out, since a server that froze in a mild overload would then hold its clients for 12 s and not 3.

With rounds, each viewer got one frame and each service one credit in every ten or twenty of a slow front's steps, at staggered times, and at least every 1.5 or 2 s. The aim was short steps, so that a change's many hops are quick. It gained too little for a new control loop.
Holding Greetings back for 100 or 300 ms gained nothing clear. No combination passed either story.
