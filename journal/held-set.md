# The held set passes from view to view

## Problem

A view moves to another server whenever its avatar walks out of that server's land, teleports, or is shed from a crowd. The client
still holds its set, and the new view must learn what that is or replace it. A walker keeps nearly all of its set, and nothing in the
game tells it to expect a burst. A home link's congestion window starts near 14 kB, and a set is about 48 bytes an object.

## Options

1. **Send the whole set again.** The new view states every visible object in full.
2. **Pass the held set on.** The old view gives the session each held id with its newest version, and the session gives that to the new view.
   The first frame gives each kept object a new handle, with a state only if it has changed. [The layout](../docs/reference/frames.md) calls that a rebind.

Each cell has `city --side 4` and then `border`, which ran side by side on a 32-core EPYC. A move counts as a walk if more objects stayed
than entered and left together. Bytes are those of the new view's first turn, as a mean over the moves.

| | bytes for a walk | bytes for a teleport | sight lag at p99.9, ms | slowest teleport, ms | cores | violations |
| --- | --- | --- | --- | --- | --- | --- |
| the whole set again | 21,203; 57,880 | 34,575; 52,841 | 288; 295 | 255; 264 | 2.27; 3.58 | none; 1 `late` |
| **the held set passed on** | **2,265; 6,643** | 30,933; 44,849 | 290; 285 | 242; 253 | 2.19; 3.49 | none; none |

    MERIDIAN_TRIAL=log,resend meridian bench city --side 4 --servers 4 --links internet --seconds 15 --seed 446442118 --data DIR
    MERIDIAN_TRIAL=log,resend meridian bench border --servers 4 --links internet --seconds 15 --seed 446442118 --data DIR

The switch is in the commit "Rivals behind a switch: sending the whole set again, and one tick for everyone", and the next commit removes it.
`log` writes each first turn's size to the server's log. Each ran once. There were 57 walks in the city, with 456 objects on average, and about 470
in `border`, with 1,230.

**What the rival leaves out.** It sends every kept object's state and data, but names it by its position and not by its id. So a real restatement would be a few bytes
an object larger. It also still hands the set between the servers, which a real one could skip only by giving up the promise of no `flicker`: see below.

**Narrow links were not measured**, since `--links` adds only delay. By arithmetic, `border`'s walk takes 93 ms of a 5 Mbit/s link with the whole set, and 11 ms
without. From a window of 14 kB it takes two more round trips, against none. A player at 120 ms has about 30 ms to spare.

## Choice

Pass the held set on. A walk costs a ninth of the bytes, and fits the first congestion window. On a wide link the two can't be told apart in lag, CPU or
total bytes, because moves are rare: 7 a second among 5,000 players.

The bytes are not the only reason. A new view that doesn't know the set can't tell an object that has gone from one that its mirror has yet to hear of, so its
restatement would drop objects on a guess. And a client that reconnects brings its set anyway, so the code to take one in is needed either way.

## Wrong guesses

- **That it would save CPU or bandwidth overall.** Bytes an update were 7.78 both ways in the city, and 7.54 against 7.55 in `border`.
- **That a cheap move for the client is a cheap move for the server.** The new view still looks at every object. [A crowd's views must wait in line](arrivals.md).
