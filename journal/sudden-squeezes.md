# The first seconds of a squeeze

[Rounds](rounds.md) have since replaced most of these rules.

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

With all four rules, the same seven of `simulate 9620000 --count 100 --overload` paused for over 5 s as at 23b1e360, and the longest pause fell from 10.1 to 7.3 s. So the rules shorten the worst pauses, and don't make them rarer.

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

## Two kept seeds that had come to fail

In seed 12 a server dies as all are squeezed to a quarter, and a viewer's new view is on another server than its session. Its Open waited 1.4 s for that server's front, which read its peers only between steps, and 0.55 s more for the views' next step.

- A front that is a whole step late reads its peers as that step begins.
- While timeouts are stretched, a view that brings a set has the views step on a late cue.

| the longest pause, in seconds | 12 | 17 | 33 |
| --- | --- | --- | --- |
| before | 5.76 | 7.06 | 5.48 |
| the first rule | 5.34 | 6.15 | 5.20 |
| the second | 5.58 | 7.06 | 5.48 |
| both | 4.96 | 6.15 | 5.20 |

The rules were chosen on seed 12, which passes by 43 ms. Over the 56 kept seeds with overload the mean pause fell from 1.96 s to 1.86. Neither rule has been measured on real processes, where a front's time between steps is shorter.

In seed 217 a helper was let go while a slow server rested, and two of its three views went to a server that carried that one's work. While any server rests, a team now waits 30 s before it shrinks, and not 3.

## Seed 33, and five more rules

With [districts](districts.md) and [fewer packets](packets-by-kind.md), seed 33 paused for 6.1 s, while a walker's view moved between two servers whose steps took a second each. Behind that was a pause of 5.3 s at the start.
There, a service's credit left 1.6 s after its front had heard of the overload. And a late cue waited 0.8 s, since the views' patience began again at each step without frames.

Commit aa88b21f has each rule behind a switch. The fresh seeds are the first 36 that we found from 9700000 on in which four or more servers have 10 to 29% of their CPU. Pauses are in seconds.

| rule | 33 | 12 | 17 | fresh: mean | longest | shorter, longer |
| --- | --- | --- | --- | --- | --- | --- |
| none | 6.06 | 4.51 | 9.03 | 3.16 | 14.5 | |
| A. Credit goes with the call for patience | 5.40 | 4.96 | 6.64 | 2.83 | 6.0 | 17, 6 |
| B. A step without frames doesn't put off a late cue's | 5.06 | 4.72 | 7.59 | 2.99 | 10.5 | 13, 10 |
| **A and B** | 4.93 | 4.52 | 6.90 | 2.95 | 12.5 | 18, 6 |
| C. Views that are moving get a step of their own | 5.34 | 4.30 | 9.03 | 3.05 | 11.0 | 3, 1 |
| A and C | 4.85 | 5.42 | 6.64 | 2.81 | 6.0 | 17, 6 |
| A, B and C | 5.09 | 3.91 | 6.90 | 2.89 | 11.1 | 18, 6 |
| A late front hears its peers and views again after its clients | 4.75 | 4.96 | 7.23 | 3.10 | 6.9 | 9, 17 |
| A, and no client is read in the step that first asks for patience | 5.77 | 5.28 | 6.64 | 3.03 | 10.2 | 13, 11 |

The last rule but one would also have let both kept seeds pass, but made most fresh seeds worse. C needs a second kind of step, and changed few seeds. Only A is a clear gain, and seed 33 needs B too.
**Seed 33 passes by 67 ms, and any rule moves it by more than that.** Its cause is still D3. Nothing here has been measured on real processes.

## Relaying frames early

A change to the views' cadence, since taken out, moved seed 33 to 5.6 s. A walker's view opens on another server, and both fronts take about a second over a step. A frame waited for the end of a step at each of them.

429c6c03 has each rule behind a switch. The fresh seeds are the first 25 from 9810000 on in which four or more servers have 10 to 25% of their CPU. Pauses are in seconds.

| rule | 33 | 12 | 17 | fresh: mean | longest | over 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| none | 5.61 | 4.42 | 6.27 | 3.93 | 10.6 | 5 |
| `nostop`: no view is stopped for a move that has yet to commit | 5.58 | 4.55 | 6.27 | 3.95 | 10.6 | 5 |
| `rest`: a front rests between steps while its host is far behind | 5.66 | 4.42 | 6.27 | 3.93 | 10.6 | 5 |
| `seldom2`: frames at most every 1.5 s at the full stretch | 5.17 | 4.52 | 6.44 | 4.11 | 11.1 | 6 |
| `hurry`: the views step on every cue for 2.5 s after a view opens | 5.61 | 4.41 | 6.27 | 3.93 | 10.6 | 5 |
| `peers`: a late front hears other fronts again after its clients | 4.92 | 4.44 | 6.27 | 3.85 | 8.3 | 5 |
| `peers` and `moves`: it then also passes on its views' frames for other servers | 4.44 | 4.39 | 6.27 | 3.79 | 8.3 | 5 |

The rule above that made most seeds worse took all of the views' frames at that point. The last one here leaves those of the server's own clients where they were.

**It helps only a view that moves.** On 35 more such seeds, from 9820000 on, the mean was 3.48 s without it and 3.47 with it, the longest 7.5 and 7.9 s, and seven were over 5 s either way.
With the old cadence, seed 33 passes by 455 ms with it, and by 67 without. That was too little for another mechanism. 6a54b525 has it for real servers too, and it was taken out.

**A wrong guess** was that hosts are what a deep squeeze waits for. In these seeds the rule that spares them changed next to nothing.

**Seed 17 is the first seconds.** In those two, its nine servers are charged 0.8 s for spares' connections, and about 0.3 s more than usual for messages. They can pay for under 0.5 s a second. No server can warn its clients in time, so only cheaper or later spares would help.

## Seed 33 again

A few more bytes in each record moved seed 33 to 5.9 s. We traced the walker's changes, and found a new cause. **Its credit waits for a frame to ride with**, and while its view moves there is none. The sign of life goes by the stretched clock, so the client held its moves for 4 s.
Behind that is the old cause: its view's move takes four hops of a second each. The fresh seeds are the 300 from 9910000.

| rule | 33 | 12 | fresh: over 5 s | longest |
| --- | --- | --- | --- | --- |
| none | 5.86 | 4.51 | 8 | 10.9 |
| credit never waits for a frame | 6.03 | 6.25 | 9 | 10.9 |
| credit doesn't wait while the view moves | 5.61 | 4.49 | | |
| **`peers`** | 4.94 | 4.46 | 8 | 10.5 |
| `peers`, and the second rule for credit | 4.95 | 4.62 | 7 | 10.5 |
| those two, `moves` and `nostop` | 4.66 | 4.51 | | |

We kept `peers` alone, as the smallest. It was chosen among 15 combinations on this seed, **which passes by 57 ms, and it makes D3 no rarer.**

## Seed 33, with the frozen formats

[The freeze](stored-formats.md) moved seed 33 from 4,943 ms to 5,036. We first took the freeze out (824b7a92), but `2000022000892 --links internet` then missed a deadline by 3 ms, which we didn't trace. So it is back, and we tried seven rules for how long credit waits for a frame.

| credit waits | 33 | 12 |
| --- | --- | --- |
| as long as other news | 5.04 | 4.70 |
| **one step at most** | 4.54 | 4.40 |
| two at most | 5.24 | 4.96 |
| not at all | 5.95 | 5.35 |
| for a relayed view: not at all; one step; one step less | 5.14; 5.22; 5.04 | 4.45; 4.39; 4.29 |
| not at all while there is no view | 5.04 | 4.70 |

**The rule was chosen on seed 33, and makes D3 no rarer.** Of the 200 fresh seeds from 9940000, the same seven miss a deadline with it and without, and the longest pause is 6.5 s and 6.6. Its neighbours in the table fail, so much of that margin may be chance.
It has met no tester, and has not been measured on real processes. Seed 33 is its only test.

## On real servers

Each row is one run of 7ef4e741 on 32 cores, with its switches `tick`, `elect` and `propose` on. The squeezes are of `city --servers 16 --tls --server-load 60`, for 10 s.

| run | violations | pause of near objects | recovery | memory |
| --- | --- | --- | --- | --- |
| a half | none | 3.4 s | 2.0 s | 1.12 times |
| a quarter | none | 4.3 s | 1.5 s | 1.11 |
| an eighth, while the machine's host withheld 206 core-seconds | 702,000 | 8.9 s | 10.2 s | 1.17 |
| `city --side 4 --servers 5 --tls --faults two-slow:0.05:35` | none | 4.2 s | 0 | 1.32 |

No avatar was lost. `city --servers 16 --tls --faults mixed`, which had once paused for 5.3 s, paused for 1.4 s. It had one `late`, which we didn't trace.

## Left

- In a deep squeeze each hop between threads or servers takes half a second or more, and a view that opens on another server needs about six.
- A view that is stopped for a teleport took 4 s to end in seed 951194, which pauses for 9.3 s.
- Clients still give up a server whose very first slow step outlasts 1.5 s.
- The simulated front holds all its messages back until it has paid for the last. It also caps a service's reads by messages, where a real one counts changes, and has no cap on arrivals. All three are harsher than a real front, and none was changed.
- In seed 952180, before the last rule, a server was found slow again as it took its work back, and so was still resting at the end.
