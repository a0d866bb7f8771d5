# Hostile players: what is capped, and where it is counted

## Problem

An outside review showed that one ordinary player could make everyone else late, even with every cap on.
Refused teleports, or Hellos that named false places, made servers mirror more of the world, and other
players' lag rose from 120 ms to over 10 s. A player could shrink to 1 mm and watch others unseen. Idle
connections to the admin port could use up a server's files. And the caps were off unless an operator set them.

## Options

**Who may enlarge a mirror.** A server used to mirror the place of any viewer that was slow to leave it.

| | |
| --- | --- |
| Only for a place that a region has accepted | It stops both reported attacks. But a player can connect to every server, ignore their redirects, and make each of them mirror its true place. Not built. |
| **Never for a player** | The mirror then depends only on the map, failures, crowds and services. The price: a player that can't reach its own server gets no frames from the others. |

**Where a player's rate is counted.** Only the first and the last were built.

| | |
| --- | --- |
| On each server alone | A player that connects to 16 servers gets 16 times the rate. |
| Give each server a sixteenth | An honest player uses one server, and would get 6 messages a second. |
| Every server tells every other | The traffic grows with players times servers. |
| **One counting server for each player** | Each server sends one entry a second for each active player. Nothing waits for it, and a lost message only loses a count. A player gets one burst from each server before its debt is known. |

`cargo test -p meridian-access sixteen` has a player send 100 messages a second to each of 16 servers for a
minute. Counted on each server alone, 96,000 would be read. Under 10,000 are, and the cap is 6,000.

**Giants.** A count of a player's live giants would need one tally across all regions. So the quota works as the cap on
objects does: only the first ids of a player's range can be giants, and any server can judge that from the token.

**The defaults** are the tightest round figures that the workloads allow. `churn` carries avatars at up to 120 m/s,
so the speed is 125. Its players can teleport, log out, and log in somewhere else a fraction of a second later. No fixed
gap between teleports allows that, so an avatar can now save up four.

## Measurements

`meridian bench city --servers 16 --tls --seconds 15 --seed N`, with and without `--attackers 20`, on one
virtual machine of 32 cores. "Waited" is how long its cores waited for the host's, without and with attackers.

| code | seed | cores | memory, MB | waited, s | promises, with attackers |
| --- | --- | --- | --- | --- | --- |
| first version | 1 | 10.66 to 11.63 (1.09 times) | 2,231 to 2,615 (1.17 times) | 22 and 2 | all kept |
| first version | 2 | 9.20 to 11.66 (1.27 times) | 2,268 to 2,512 (1.11 times) | 0.5 and 21 | all kept |
| first version | 3 | 10.03 to 10.70 (1.07 times) | 2,218 to 2,593 (1.17 times) | 5 and 2 | **100 `stale`**, the oldest state 283 ms |
| final version | 1 | 14.19 to 14.41 | 3,483 to 3,190 | 388 and 195 | **thousands `late`**, and more without attackers: the host was short of CPU |
| final version | 2 | 9.99 to 11.43 (1.14 times) | 2,164 to 2,423 (1.12 times) | 40 and 21 | all kept |
| final version | 3 | 9.78 to 11.39 (1.16 times) | 2,239 to 2,528 (1.13 times) | 27 and 14 | all kept |

The goal was 1.25 times both. Between the two versions we looked for the cause of the `stale` run. A Watch that
listed 250,000 objects held up the front for about 30 ms, and two attackers sent theirs to the same servers at the same
time. A player's Watch may now list 60,000, and a longer one is refused before it is decoded. **We have not shown that this
was the cause.** Attackers also raise the bytes of an average update from 7.7 to 9.9.

To see that the attacks bite, we ran `city --side 8 --scale 0.1 --servers 8 --tls --seconds 15 --seed 1` once for each
row. The machine was busy, so only sizes are worth reading.

| | mean objects in a mirror | memory, MB |
| --- | --- | --- |
| no attackers | 4,523 | 396 |
| 20 attackers | 4,534 | 492 |
| the same, with players allowed to enlarge mirrors again | 19,362 | 584 |
| the same, with `--serve-arg=--no-caps` instead | 4,542 | 2,852 |

On the default caps, with `--tls`, nothing was refused as `OVER_LIMIT` in `city` or `churn` at full scale, or in `border`,
`storm` and `concert` at a tenth to a fifth of it. That `churn` run had 12 missed deadlines, on the host that was short of CPU.

**With version 2 of the protocol** the attackers cost 1.30 times the CPU, and made some states late. A profile showed that most of the extra was the P-384 key exchange,
which our TLS library tried first. Servers now refuse it (cd97892). These runs are of `city --side 6 --servers 9 --tls --seconds 10 --slow-time 2`, with and without `--attackers 15`,
in turn on one machine of 8 cores:

| seed | cores | promises, with attackers |
| --- | --- | --- |
| 6 | 6.59 to 7.47 (1.13 times) | all kept |
| 7 | 6.58 to 7.33 (1.11 times) | **71 `late`, 88 `leaked` and 9,789 `stale`**, in a run that was invalid because the bots fell behind too |

Two more pairs had each run on a different machine, which makes their CPU hard to compare: 5.13 to 8.59 cores, and 6.57 to 6.49. Both kept every promise.

## What is left

- In one `churn` run on an overloaded machine, which stalled for 7 s, three honest changes were refused as `OVER_LIMIT`. The likely
  cause is that speed is judged by when a move arrives, and an avatar can save up only 5 s of walking.
- The caps don't count how many viewers see a change. Twenty attackers that all threw heavy objects around a crowd would cost more than this mix.
- The first burst is large. Over 15 s, an attacker that flooded all 16 servers had seven times its cap read.
- Connections are limited on each server, and not for the cluster.

## Connections for the whole cluster, and traffic that was free

**Problem.** An outside review held 256 views of one avatar on 32 servers, and refilled them all with each change of threshold. It also found that WebSocket pings counted against nothing, and cost a server 0.85 of a core.

| option for connections | why not |
| --- | --- |
| Ask the counting server before each Welcome | Every login and every move of a connection would wait for another server, and fail with it |
| One view for each avatar, named in its record | A commit for each move of a view, and nothing against connections that have no view |
| **Add each connection's age to the report that servers already send every second** | Chosen. Nothing waits. The price is that excess connections live for up to about two seconds |

The oldest connections are closed, since an honest client's old ones may be dead and its newest is the one that it reads. A change of threshold is charged once for each connection.

Pings were one case of work that never became a message. The others that we found are pongs, empty fragments, a long message that is never finished, and a message sent in TLS records of one byte.
The socket now reports all of them as one number for each read, which is charged like messages.

## Attacks that say whether they worked

The first attacks were floods, whose only verdict was whether honest players' deadlines held. An attack on rights or secrecy harms no deadline, so ten *cheats* now check their own results, with a service's token.
We considered recording them in the history, for the checker to judge. But the checker can't see timing or open connections, and a second judge that shares nothing with it is worth having.

    meridian bench city --side 3 --scale 0.01 --seconds 6 --servers 3 --tls --attackers 34 [--server-binary OLD]

Against the servers of b2a2ed5, nine of the ten worked in every round. The tenth, `watch_drafts`, needs a lagging feed, which that run didn't have. Against the mended servers none worked.
With 4,688 honest players (`city --side 4 --servers 4 --seconds 30 --seed 2504`), all 34 were repelled too, in 9 to 19 rounds for each cheat. That run had 26 `late`, 34 `leaked` and 8,667 `stale`, with no state over 346 ms old.
It was invalid, on a machine with twice as much work as cores, so it doesn't show what the attacks cost honest players.
`wiggled_group` had only about 1,500 changes refused even in that run, so it shows that the attack is played, and not that its full cost is gone.
