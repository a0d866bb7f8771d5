# The socket follows the view

## Problem

A client may connect to any server, and its view runs on one that mirrors its avatar's place. If they differ, every frame crosses the datacentre and costs two
servers their work. The client could be asked to move its connection, but that is more protocol, more code in each SDK, and impossible behind one address.

## Options

1. **Always relay.** A client stays on the server that it first reached. This is `meridian bench --stay`.
2. **Move the socket.** Once a view has stayed on a server for half a second, the client is asked to connect there too. It switches at a frame's number, and
   nothing waits for it meanwhile.

All with `--links internet`, once each, on a 32-core EPYC. The last two workloads ran side by side.

| workload | | frames' bytes relayed | cores | MB | sight lag, median and p99.9, ms | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- | --- | --- |
| `city --servers 16` | relay | 94% | 12.03 | 3,315 | 140; 292 | 0; 2; 0 |
| | **move** | 0.6% | 9.89 | 2,563 | 133; 287 | 1; 1; 0 |
| `city --side 4 --servers 4` | relay | 76% | 2.55 | 672 | 132; 294 | 1; 0; 0 |
| | **move** | 0.3% | 2.19 | 558 | 126; 290 | none |
| `border --servers 4` | relay | 74% | 4.29 | 1,059 | 134; 923 | 4,803; 5,237; 608,353 |
| | **move** | 0.2% | 3.49 | 765 | 125; 285 | none |

    meridian bench city --servers 16 --links internet --seconds 20 --seed 495508415 [--stay]      # at 1876b7e
    meridian bench border --servers 4 --links internet --seconds 15 --seed 446442118 [--stay]     # at 7f5b59c

The cities' few misses are of the size of [the grazing misses](distance.md#what-still-misses) that both designs have. The relayed `border` fell up to a second behind. Its busiest
server used 1.14 cores, and we did not trace the cause.

## Choice

Both stay, since one address needs relaying and so does the moment after each move. Sockets move wherever the operator gives each server its own address.
Always relaying costs 16 to 23% more CPU, 20 to 38% more memory, and 6 to 9 ms at the median. The memory is the session's copy of each relayed set, which lets it
reopen a view whose server has died. **Behind one address, allow a quarter more servers.**

## Wrong guesses

- We estimated 17% more CPU for the city on 16 servers. It was 22%.
- We expected a few percent of frames to be relayed when sockets move. It is under 1%, and 2.3% in `churn`.
