# The line for first frames

## Problem

When a crowd's server died, some fans had no frame for 11 s. Every run on this page is

    meridian bench concert --servers 8 --tls --wobble 20 --seconds 18 --faults kill-crowd

on 32 threads of an EPYC, with the bots on the same machine. It kills the busiest owner twice, 9 s apart, and each comes back after 3 s. Pairs of figures are the two kills.

Probes in 0.3.0 showed three waits.

| where | measured | why |
| --- | --- | --- |
| At the door | 2.4 to 2.9 s | Each client made about five connections, and a full front took sixteen callers a round. |
| In the line for first frames | Up to 11 s | A busy server gave first frames a quarter of a step, which is 100 to 190 a second. Moves by choice kept a restarted server's line at over 1,000, and each had already ended its old view. |
| In the aftermath | 3 to 5 s over a load of 100 | Reopening a fan took about 4 ms and 450 kB. |

## Trials on 0.3.0

These had switches, ran for 22 s, and are single runs unless a row has more figures.

| switch | the second kill's trouble, in s | misses |
| --- | --- | --- |
| none | 10.1; 12.3; 11.3; 10.9 | 220,000 to 573,000 |
| *share*: new views get 150% of a step | 5.9 | 355,000 |
| *hold*: no move by choice after a loss | 10.2 | 40,000 |
| *intake*: handshakes get 20 ms a round | 14.7 | 175,000 |
| one dial | 14.3 | 1,573,000 |
| views avoid a server that has a line | 8.0 | 1,891,000 |
| distant objects are slowed for 3 s | 8.1 | 726,000 |
| share and hold | 4.8; 6.4; 5.6 | 0; 53,000; 60,000 |
| share and intake | 4.9 | 17,000 |
| share, intake and hold | 4.6; 5.9 | 18; 89,000 |
| most of those, and no client follows its view | 5.2 | 147,000 |

A wider door alone only lengthens the line. The hold never ended, so it left a returned server idle.

## What was built

| change | where | its own effect |
| --- | --- | --- |
| A client whose connection ended dials one server, and two more after 0.7 s | both SDKs' dialers | About 2.1 connections for each displaced client with the next three rows, and not five. One of them is the move to its view's server |
| A front's round of handshakes grows to 16 ms while its latest Hellos are from clients that come back | `session/src/returns.rs`, `server/src/intake.rs` | All are back within about 1 s, and not 2.4 to 2.9 |
| Otherwise a round holds a step up by 1 ms, and not by half of a step | the same | Not measured alone |
| A caller that has hung up in the kernel's queue gets no handshake | `server/src/lobby.rs` | One run had about 1,900 calls too many in half a second. Not measured alone |
| While displaced views wait, a beat may take 30 ms. A login gets only what the running views leave | `node/src/allowance.rs` | Not measured alone |
| A view keeps its place in line | `view-server/src/hosted_view.rs` | After a second's wait it was due only once a tick, so newcomers passed it, and four steps in five saw no line |
| A move by choice waits for an invitation | `view-server/src/invitations.rs` | No such move joins a line. In the test, 13 viewers lose their frames without it |
| Answers wait up to 200 ms for a frame that is sure to come | `session/src/line.rs` | Messages without a frame fell from 28,000 to 5,000 a second in the steady concert, beside 246,000 frames. At the worst of a failover they fell from 100,000 to 37,000. Acknowledgements took 136 ms at p99 either way |
| A crowd's haste is put off while displaced views wait | `view-server/src/server.rs` | Not measured alone |

The door goes by Hellos, and not by a peer's loss, since that is known only after 0.4 s, and a lost proxy or network displaces clients too.

**The answers were a cliff.** A front sent a viewer's answers by themselves once its frame was one step overdue. So when a tick grew from five steps to six, the front's messages doubled, and it grew later still.

**Why invitations.** A new view needs the set as the old one's last frame left it, so the two can't overlap without a second way to hand a set over. Pacing by the heartbeat's `line` would have every giver act on the same old news.
An ask and its answer go between the two view servers, and the session hears nothing until the old view ends. Either may be lost, and then the view stays.
What has been invited when a line forms still comes, which is about a tick's budget. A walker that has left its server's land, and the views of a server that has been found slow, go unasked.

## Runs

Each is one run with a fresh seed, with light probes. The later ones have other work on crowds too, which cut the steady load from 70 to 52.

| what it had | troubles, in s | misses | the machine |
| --- | --- | --- | --- |
| none of this (76d9467f) | 4.0; 8.7 | 189,000 | quiet |
| the dial, the wider door, the allowance and invitations (c3e92c83) | 3.4; 3.5 | 0 | quiet |
| the same | 6.4; 9.2 | 3,500,000 | 2.1% stolen, and late before the kill |
| and the place in line, and the first work on seats | 3.8; 4.2 | 5 | under `perf` |
| the same | 9.2; 8.6 | 4,200,000 | 3.7% stolen, and invalid |
| all but the haste, with the answers' wait switched off | 2.6; 3.7 | 0 | quiet |
| all but the haste | 2.8; 2.8 | 0 | quiet |
| all | 2.6; 2.6 | 0 | quiet |

**So the run is clean on that machine while it is quiet, and the goal of 2 s is missed by 0.6 s.** When the host withheld 2% of the CPU, the earlier builds were at a load of 80 to 130 before any kill, and never caught up after it. The last builds met no such hour.

**On a second machine it is not clean.** That one also has 32 threads of an EPYC, and ran nothing else, but the servers needed 17 of its cores, and not 13.5. Each pair of commits took turns, without probes.

| commit | troubles, in s | misses | core-seconds withheld |
| --- | --- | --- | --- |
| 76d9467f | 8.4, 11.8; 11.0, 13.7; 9.8, 11.3 | 3.6, 5.3 and 3.4 million | 0.9; 3.4; 0.8 |
| bd6572de | 6.1, 4.5; 6.3, 6.7; 6.6, 6.0 | 0.29, 1.3 and 0.63 million | 3.2; 6.5; 4.6 |
| f7cf9b1f | 10.0, 11.6; 9.7, 11.6; 11.4, 13.3 | 5.6, 3.7 and 5.5 million | 14; 7; 83, each over four runs |
| dea432ca | 5.3, 5.8; 5.4, 5.8; 6.8, 5.2 | 0.26, 0.43 and 0.18 million | 4; 21; 2, each over four runs |

Those runs were not traced. Nearly all of their misses are stale states. We take it that seven servers there have next to no slack, as in the runs above that lost CPU.

In the first machine's last run, counted from the first kill:

| s | what goes on |
| --- | --- |
| 0 to 0.8 | The clients come in. Fronts spend a fifth of their time at the door, and about a third of that on decoding each `Watch` |
| to 1.8 | The line of about 1,300 drains. The other viewers get four to seven frames a second, **so their nearest objects are late too** |
| 1.7 to 2.6 | Distant objects are overdue. Their last turns fell in the owner's outage or in a late step, and the next come 1.6 s later |

The last row stands in the way of 2 s however cheap a first frame is, unless the hand is hastened, and a failover has no time for that.

## What failed

| try | result |
| --- | --- |
| Slow a crowd's laps by the cube of its server's load over 115 (8ed91bc5) | Troubles of 5.2 and 5.0 s, and 8,300 misses. The line drained no sooner, and the distant objects then needed a lap. It ran before the answers' wait, so the fronts saved nothing |
| Give displaced views half of a late step, and not a quarter (c7944920) | The line was gone after 1.1 s, and not 1.8. The others got a quarter fewer frames at the worst, and the last misses came at 3.5 and about 2.9 s |

## What was not tried

- **TLS resumption.** In a failover's profile the key exchange took about 0.15 of the fronts' 5 cores, and resumption still makes one. No signing showed among the larger costs. Clients keep tickets by host name, and the servers would have to share a key.
- **Telling a client which server would inherit its view.** That would save the relayed first frame and the second handshake. It needs a new field in the protocol.
- **A brake on following views.** A client follows half a second after its first frame, so the line paces that, and so does the door. Those handshakes took up to 12% of a front for a second.
- **Serving the most overdue viewers within a fixed time**, in place of counting steps.

## What it costs

A client whose first choice is dead and silent waits 0.7 s longer. One that dials a draining or resting server is greeted there, and may be sent on.
A move by choice takes two more small messages between fronts, and doesn't happen while its taker is at a load of 100, unless the giver is leaving or behind.
