# New views wait in line

## Problem

The first `concert --servers 8` with sessions apart from views never got going. It took 17 GB, was 27 s behind, and hadn't settled when the bench read the world back.
50ae1f8 had had a sight lag of at most 0.6 s on the same machine. We read every server's metrics through the set-up of another run, in which 24,688 players log in.

| seconds | views on each server, in hundreds | views given up since the last reading | longest mean step, ms |
| --- | --- | --- | --- |
| 2 | 5, 12, 4, 2, 1, 2, 1, 3 | 0 | 214 |
| 9 | 37, 22, 13, 5, 10, 7, 3, 6 | 21,429 | 1,947 |
| 14 | 37, 36, 13, 5, 71, 7, 3, 6 | 20,877 | 11,527 |
| 28 | 92, 8, 13, 5, 39, 7, 3, 6 | 0 | 19,233 |

A login used to be answered by the server that computed its view, so that server set the pace. Now eight servers answer logins, and all open their views on the crowd's one.
It wrote thousands of first frames in one step, each of over 10,000 objects. So it seemed to have stalled, and every session gave its view up and opened it on the heir,
which stalled in its turn. The simulator's crowds are too small to show this.

## Options

1. **Sessions pace their openings.** Each knows only its own, so the sum would grow with the cluster. Not built.
2. **A longer wait before a server counts as stalled.** That would slow every real failover, and the long steps would remain. Not built.
3. **The view server takes a step's worth at a time.**

## Choice

The third. One step's first frames name about 200,000 objects, going by the sets that last arrived: 200 views in a city, and 10 to 20 in a crowd. A viewer that
already holds a set goes before a login. A server with a line is sent no views by its team, and while the line is over half a second long its logins are refused with a time to retry.
A view that has had no frame costs nothing to pass to a helper. Those that have now go at most ten in a step, and [fewer in a crowd](feed-tree.md#moving-a-crowds-views).

With the line, and the overload rules of the same day (b17bc17), all 24,688 players were in after 17 s. No server's mean step was over 132 ms until then, and at most 367 views were given up between two
readings. That machine's host was short of CPU, the servers were rationing afterwards, and the run was cut off before its check. So it shows that the set-up no longer collapses, and nothing about deadlines.
