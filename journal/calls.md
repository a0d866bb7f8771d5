# Calls and messages

## Problem

A player couldn't ask the game's backend anything, or be told anything in private. The workaround was an event and a private object, which took 50 lines and 148 ms, and wrote to three disks.

## Options

Only the chosen ones were built. The others were dropped on paper.

| question | chosen | dropped, and why |
| --- | --- | --- |
| Which way? | From front to front, in the packets that carry relayed frames | Through a region's log: that gives exactly once, which nobody asked for, and costs a commit each way. A player with no avatar has no region. |
| Which service? | By a rendezvous hash of the caller, so that its calls stay in order on any server | The nearest: fewer packets, but a caller changes service whenever it crosses a border. |
| Where is a player? | Ask every server, for all who are wanted in 80 ms, and keep the answer for 2 s | A registry: every login and move would cost packets, in worlds that never send. The servers that add up players' use know it already, but a second late. |
| A connection moves | The SDK puts the move off until its calls are answered, and holds new ones meanwhile | The service's server keeps replies, and the client asks again: state for every caller, and still no answer if the pool has changed. |
| A service freezes | Its server probes it every 400 ms | TCP's keep-alive doesn't see a stopped process. |

A message is sent again only after a server has said that the connection is gone. One parcel is on its way to a player at a time, so a repeat can't overtake anything.

## Measured

One run on a busy machine: four servers, three services in Node, and 600 clients in one more, each calling once a second. Times are the callers' own, so they include both SDKs.

| case | p50 | p99 | |
| --- | --- | --- | --- |
| 32 bytes | 35 ms | 68 ms | 47 and 57 ms at p99 in the two cases below |
| a service is killed | 34 ms | | no call failed |
| a service is stopped | 35 ms | | its last caller was told after 1.7 s |
| 4,096 bytes each way | 79 ms | 257 ms | |

`bench city --servers 16 --seconds 12 --tls --calls` has 18,750 players call once a second, on 32 cores. These too are the callers' own times.

| the machine | p50 | p99 | a frozen service's last caller was told after | cores, without and with calls |
| --- | --- | --- | --- | --- |
| quiet | 38 ms | 61 ms | 1.63 s | 8.96 and 9.52 |
| two cores stolen | 41 ms | 79 ms | 1.65 s | 10.81 and 11.87 |

No reply was wrong or missing. The goal is 60 ms inside the cluster, which the bench can't tell apart from its own bots' time.

Each end is read once in a step of 20 ms, which is the floor. The TypeScript SDK took 477 µs to encode a long call, since it spread arrays. Joining them takes 108 µs.

## Left

- Each server exchanges up to 100 packets a second with each server that has a service, so a large pool should keep to few servers.
- The simulator's clients don't call. The exchange has a random test of its own, with lost letters, restarts and moves.
- A drain interrupts the calls that a service has open on that server.
- A client that always has a call in flight never follows its view, and its frames are relayed.
