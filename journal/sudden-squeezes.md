# The first seconds of a squeeze

## Problem

After quick failover, spares, merging at the writer and steps by the clock, [D3](bugs/d3-overload-freezes-near-objects.md) was no better in the simulator, and some seeds were worse.
The story of two servers with a twentieth of their CPU failed at 6.3 s, and `simulate 940051 --overload` froze a viewer for all 14 s.

We logged what each turn of each thread was charged for. In seed 940003, where all servers have 15% of their CPU, that showed three things.

- **The views wrote frames that nobody could send.** They wait for a late front, but only for a while. During one step of the front, which lasted 5.6 s, they wrote every viewer's frame five times over. The front needed that CPU, and on a slow server so did the host whose vote a region was waiting for.
- **Credit came too late.** It began at a load of 500, and a front's load rises only after two slow steps. Each step read all that had piled up during the last: 23 changes, then 426, 1,144 and 1,281. The hosts had seen the overload within a second.
- **So did the request for patience.** It left at the end of a step, by when the clients had given the server up.

## The rules

1. A step of the views that the front has not cued writes no frames. It keeps the mirror and its leases, and each view keeps its turn.
2. Credit begins as soon as the hosts find most servers overloaded.
3. Clients are asked for patience when that word comes, and not at the end of the step.
4. A server that has no time to spare refuses logins once the median load is 500. With the first rule alone, one run of the story of a second's starvation refused none, though its timeouts were stretched eightfold.

## What each gains

The longest pause of a near object, in seconds. The rules were chosen on these runs. The seeds are with `--overload`. The trials of the second rule also began credit at a step that was 100 ms late.

| | the story's worst city | 930000 | 940001 | 940003 | 940032 | 940037 | 940051 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 6.3 | 9.6 | 4.0 | 10.1 | 7.7 | 4.4 | 14.0 |
| 1 | 3.0 | 8.2 | 2.5 | 10.9 | 5.6 | 3.2 | 7.5 |
| 1 and 2 | | 7.6 | 2.8 | 5.2 | 3.8 | 3.5 | 5.5 |
| 2 and 3 | | 13.0 | 6.1 | 9.2 | 4.7 | 3.8 | 14.0 |
| **1, 2 and 3** | 3.1 | 6.6 | 2.7 | 5.4 | 3.4 | 3.6 | 5.0 |

These are 120 seeds that nothing was tuned on, from `simulate 9610000 --count 120 --overload`. No run gave a wrong answer. Nothing here has been measured on real processes.

| | 23b1e360 | rules 1 to 3 |
| --- | --- | --- |
| seeds with a pause of over 5 s | 2 | 3 |
| the pause: median and longest | 1.4 and 15.4 s | 1.4 and 6.5 s |
| the longest recovery | 1.6 s | 3.3 s |

## What was left out

| trial | result |
| --- | --- |
| Find a server slow after two heartbeats, if they are 400 ms apart | By itself the story fell from 6.3 to 5.6 s. Beside the first rule it gained nothing. |
| Ask for patience in proportion to a step's lateness | By itself, no change. The first warning leaves while the lateness is still small. |
| Begin credit at a step that is 100 ms late | No better than the hosts' word, and it would hold moves back after every hiccup. |
| Ask for four times the patience at once, and more by lateness | Up to 0.3 s shorter, and a server that freezes in a mild overload would cost 6 s. |
| Step the views as soon as a late cue comes | Longer in the deep squeezes: 6.7 and 7.6 s for seeds 940003 and 940051. |
| Dial spares after 550 ms, or never | Over 13 hard seeds, the longest pauses were 9.3 s as it is, 8.8 s and 8.7 s. Some rose and some fell, so the SDKs are unchanged. |

**Wrong guesses.** That the slow server's late verdict was what failed the story: its turns were long because its views took a third of its CPU. And that spares were the main cause in a general squeeze: with none, the three worst seeds still paused for 9 to 11 s.

## Left

- In a deep squeeze each hop between threads or servers takes half a second or more, and a view that opens on another server needs about six. Seed 12 pauses for 5.5 s in that way, after a crash.
- A view that is stopped for a teleport took 4 s to end in seed 951194, which pauses for 9.3 s.
- Clients still give up a server whose very first slow step outlasts 1.5 s.
- The simulated front holds all its messages back until it has paid for the last. It also caps a service's reads by messages, where a real one counts changes, and has no cap on arrivals. All three are harsher than a real front, and none was changed.
- In seed 952180, before the last rule, a server was found slow again as it took its work back, and so was still resting at the end.
