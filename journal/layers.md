# A viewer's threshold and layers are saved on its avatar

## Problem

A viewer must see only the layers that it has been granted, and may ask for a coarser threshold. A grant or a revocation must show within 250 ms, and an old token must not
undo a revocation. Each frame must name the settings that it used. All that must hold when a view moves or its server dies, with no flicker, and a world that uses none of it must not pay.
A camera must have all of this too, without an avatar.

## Where the settings live

1. **In the session**, which passes them to its view, as it does the budget. A change needs no commit. But a service must then find the player's session, on any of 256 servers, while it moves.
   Frames need a second counter to name the settings. That counter must survive the session's death, or a new view could show a layer again after it was revoked. And revocations need a store besides.
2. **In a table that every server has**, from the directory. The world runs on without the directory, so a revocation could then not be made. Every server would hold every player's grants.
3. **On the avatar.** A change of settings is an update of the avatar.

We built only the third, since each of the others needs what it has already. The avatar is found by id, saved on two disks, handed off, and fed to the one server that runs its view. Frames name its version,
and the floor keeps that from going back. So sessions, relays and held sets got no new state, and the checker needed no new clock. The price is one commit for a change of threshold, as for a move.

A revocation must outlive the avatar, so it is in the id's record, which is then never collected. We considered letting a token that was issued after the revocation win. That would have bounded the
list by itself, but makes safety depend on the login service's clock. So the list is capped at 256, and `WITHDRAW` takes a layer away without saving anything.

**A camera is an avatar on a layer that nobody can be granted.** The rival was a place that the session sends straight to its view, which saves a commit for each move. It would have needed its own numbering, speed caps, grace period
and revocations. It would also have broken the rule that no view moves, and nothing is mirrored, for a place that no region has accepted. The price is that a camera needs an id, and can't move while its region is stopped.

## How the index applies them

Edges, cells and parties know only the world's threshold, so all viewers still share them. A viewer that sees less narrows its mask before the old and the new are compared. For layers, each cell has a mask of its private candidates.
For a threshold we built two ways:

1. **The exact rule** for each object that the world's threshold lets through. It is five lines.
2. **A second SIMD pass** over the cell's columns, with the sights scaled, which asks the exact rule only where floats can't tell.

Microseconds of one thread's CPU time for a frame, with seeds 71, 72 and 73, when every viewer asks for four times the world's threshold:

| | `city` | `concert` |
| --- | --- | --- |
| no threshold of their own | 4.0, 2.8, 3.5 | 14.7, 13.2, 21.6 |
| the exact rule | 23.6, 23.4, 21.1 | 171, 268, 237 |
| **a second SIMD pass** | **3.4, 2.7, 2.6** | **16.8, 15.3, 24.0** |

    meridian-benchmarks view city --side 4 --servers 4 --seconds 4 --seed 71 --own-threshold 0.08
    meridian-benchmarks view concert --servers 8 --only 2 --seconds 4 --seed 71 --own-threshold 0.08

The machine was at a load of 80 to 115 on 32 cores. The rival is in the commit "A rival: test each object against a viewer's own threshold exactly", and the next removes it.
With it, any player could have made its view ten times as dear by asking for less.

**A threshold saves less in a crowd.** In `city` those viewers were sent 0.7 million updates a second in place of 8.5 to 9.0. At the concert the bytes fell by only a fifth, from 58 to 66 kB/s to 44 to 54.
A fan still sees others from 22 m, which is more than its budget can carry fresh, so the rationing sets the bytes either way.

On a running cluster, with every viewer a witness, both of these broke no promise. The second sent 32,500 updates a second in place of 357,400, and 0.56 MB/s in place of 3.0.
So in a thin city the bytes fall by less than the updates do, since each frame has a fixed cost. These are one run each, of a development build, at a load of 90.

    meridian bench city --side 4 --scale 0.2 --seconds 15 --servers 3 --seed 5301 --witnesses all
    meridian bench city --side 4 --scale 0.2 --seconds 15 --servers 3 --seed 5301 --witnesses all --own-threshold 0.08

## Still failing

`simulate 1000000020000 --count 3000 --links internet` missed a deadline in about one seed of 200. These still do: 1000000020155, 1000000020515, 1000000020635 and 1000000020836. In those four a distant player claims
an object, or puts one on a layer, in the first second after its login, and the change shows 2 to 50 ms late. It seems to be waiting for the first view. So is 1000000030095, the only one of
400 fresh seeds to fail. The checker's rule is unchanged.

## Wrong guesses

- A change that needs its view's word, such as putting an object on a layer, first held up *all* the session's later changes. That kept them in order at no cost in code. Once the simulator had players with tokens,
  seed 1000000002009 showed an avatar's moves 1 ms late, behind a creation that was waiting for the first view to open. Now only changes to the same object wait, and a new view is asked at once.
- The question of what a player sees was first put to its view by name. A transfer renames the view, so a claim that reached the old connection waited until the client sent it again, a round trip later.
  Seeds 1000000020556 and 1000000020634 showed it with `--links internet`. Now the question names the avatar, and the mirror answers it.
- Every view's first frame first named its settings, even the default ones. That added three bytes to each move of every view, in worlds that use none of this. A test of the bytes caught it.
