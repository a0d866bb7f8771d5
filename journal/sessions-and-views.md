# A session is apart from its view

## Problem

In 50ae1f8 a viewer had to be connected to the server that worked out its set. So a teleport waited for a new
connection, and [broke the 250 ms at a round trip of 40 ms](distance.md). To hide the wait, the old server mirrored the new
place too. That let slow, distant or hostile clients decide how much a server mirrored. And the new server had to guess when
its mirror was complete before it dropped what the client held, which made visible objects flicker.

Each of these had been met with a threshold. `Front` had grown to 28 fields, with its methods in 11 files.

## Options

| option | what a teleport costs the client | |
| --- | --- | --- |
| Redirect, as before | Six round trips: 332 ms at 40 ms, and 826 at 120 | Measured. |
| Redirect, with a connection opened ahead to each likely server | None if the guess is right, but a teleport can go to any of 256 servers | Only argued. |
| A tier of proxies in front of the servers | None | Only argued. Every frame would cross two machines, which [costs a fifth more](socket-moves.md), and there would be a second kind of process to run. |
| **Any server holds the session, and the view runs where the land is mirrored** | None: the slowest took 201 ms at 120 ms | Measured, with the same commands as the first. |

## Choice

The last. A login, a teleport, a walk across a boundary, shedding from a crowd and the death of a view's server all take one path. The
session comes to have the client's set, and opens a view with it on a server that has offered to mirror the avatar's place.

- **The session always can have the set.** A view that ends hands it back. For a view on another server, which might die instead, the
  session follows the enters and leaves in the frames that it relays. A client that reconnects lists its set, and the signed floor
  vouches for that list, so a player can't claim an id in order to learn whether it exists.
- **Views are numbered**, and a session listens only to its newest. So a wrong guess that a view has failed costs only time.
- **The next view opens while the teleport commits.** It shows nothing until the avatar has arrived in its mirror, and it enlarges no
  mirror, since it opens only where the land is mirrored already. After a refused move, that player's moves count only once accepted, for 5 s.
- **An object leaves only on evidence.** If the new mirror lacks something that the client holds, the view reads it by id, and keeps it until the answer comes.
- **A server keeps a walker for 24 m past its border**, and mirrors 8 m further, so that pacing along a border moves nothing.
- **The server speaks first.** Its Greeting has the ticket, so the client can send its Hello, its Watch and its login together. A login takes three round trips, not four.

Three further choices were measured by themselves: [passing the held set on](held-set.md), [letting the socket follow](socket-moves.md) and [fitting the tick](tick.md).

## What was deleted

| mechanism | what it was for |
| --- | --- |
| Mirroring extra land for a viewer that had yet to follow its redirect | Hiding the wait for a new connection. |
| The test of whether a server's changes were slow | Turning that off in a slow cluster. |
| Counting a client's detours, and keeping it after three | Ending chains of redirects. Clients could lie about the count. |
| Taking a region for want of any other server | The same. In a slow cluster every server took every region. |
| Three waiting times around a change of the map, and the grace for a redirect | Giving a new server time to mirror before clients came. A server now says when it is ready. |
| The guess at when a new viewer's mirror was complete, and the list of regions that its last server could hear | Deciding what to drop. |
| The wait after a partition healed | Keeping that guess from being wrong. |
| A redirect to the same server | Renewing a token. There is a request for that now. |
| In each client: a 50 ms limit for a socket, a head start, counting hops, and suspecting servers | Following redirects quickly. |

`Front` is now five crates with their own state: `session`, `view-server`, `relay`, `gateway` and `balancer`. `node` only wires them together.
The code did not get shorter, since relaying, adopting a view and reading by id are all new.

## Wrong guesses

- **That the redirect was all that distance broke.** [One server missed too](distance.md#one-server-misses-too), by a round trip in the login and by 10 ms inside the cluster.
- **That a view which opens at once is always good.** Twenty thousand of them [stalled the concert's server](arrivals.md), which the slow redirects had prevented by accident.
- **That a view may end as soon as its avatar is seen elsewhere.** A player who teleported out and straight back had its next view end at the first of the two versions. A view now waits for the version that the last move will make.
- **That it would cost no CPU on loopback.** See [the benchmarks](past-runs.md).
