# Deals

## Problem

A trade changes two purses and an item, in up to three regions. Made as three writes, it makes or loses gold when its service dies between them.

The goal: a trade is one call, one id has one outcome, any worker can finish any deal, a thawed worker repeats nothing, and an export has each deal wholly or not at all. At 500 a second, the p99 is within 200 ms.

## Where the logic lives

The options that lost were dropped on paper.

| option | verdict |
| --- | --- |
| A saga in each SDK, of conditional writes that are undone on failure | Values are opaque and absolute, so a credit can't be undone once the player has spent some of it. It would be written four times, and the simulator would run only one |
| The same with an escrow object, in a library | A deal whose workers have all died stays open until some game code looks for it. An import would need a game's service to finish it |
| Locks on regions, and a two-phase commit | A lock would stop a walking player's handoff, and a stopped region would stop others |
| A region drives the deal | Five commits in a row, and the front must poll for the answer |
| **A pledge in each record, a verdict in one, and a front that drives them** | Chosen. Three commits in a row, and the front keeps nothing that matters |

A pledge is in `Saved`, so handoffs, logouts, snapshots and failovers carry it with no new code. It keeps only what its part names, so its player walks on.

**A verdict names the very pledges that it makes, by their stamps.** With only "made", a late copy of a finished deal would be pledged again once the same values had recurred, and then honoured.

**Nobody waits for a pledge.** A second deal is refused as `IN_DEAL`, so there is no deadlock. That is 0.2 to 0.6% of trades among 20,000 players at 500 a second.

**The export finishes deals, and the import doesn't.** Pledges in the file would have left it half done for anybody who reads it, and for an import of one area. The file lists verdicts, so a worker that sends a deal again after a restore is told its outcome.

## What was run

| check | result |
| --- | --- |
| `TRADES=100000 cargo test --test market`: 4 servers, 3 workers, 21 kills or freezes of a server and a worker together, an export after each, and an import of the last | 125,103 deals, of which 102,365 were made. Each was then sent again, as were the 124,541 of the restored world. No gold or item was made or lost, and no id had two outcomes |
| `simulate 1000 --count 1000 --deals`, and `5000 --count 300 --deals --restarts` | 151,941 deals were made, and regions gave up 1,512. No audit failed |

The workers are threads with a session each, which are dropped or put to sleep. The simulator's usual checker doesn't judge runs with deals, since a deal makes versions that no client has submitted. So nothing holds a deal's updates to the viewers' deadline.

## Each SDK

16 requests at a time, on 3 servers. A small value has 8 bytes and a large one 4,000, and each is both expected and set. A small deal has 3 parts and a large one 16. These are the client's microseconds of CPU for each request, with its polling, on a busy machine.

| | update, small | large | `readAvatar`, small | large | deal, small | large |
| --- | --- | --- | --- | --- | --- | --- |
| Rust | 19 | 28 | 20 | 22 | 33 | 383 |
| C, which wraps Rust's SDK | 92 | 98 | 86 | 89 | 133 | 674 |
| C# | 109 | 141 | 172 | 141 | 375 | 828 |
| TypeScript, before | 396 | 3,155 | 140 | 262 | 338 | 14,265 |
| TypeScript | 378 | 364 | 148 | 236 | 366 | 1,618 |

TypeScript kept each byte as a number in an array, which every enclosing message copied. A long payload now stays in one piece.
In each SDK the median answer now takes 40 ms for an update or a read, 60 ms for a small deal, and 80 to 100 ms for a large one.

## What failed

- The first `IN_DEAL` stopped its server. Sessions counted refusals in an array of 40, and its code is 51. A test now holds the array to the schema.
- A part that only checked took a version, which dated the deal for bystanders. It now takes none.
- **An hour's outcomes are dear.** At first each had a record of its own. They now share 65,536. The next section has the figures.

## 500 a second

`cargo test --test market -- --ignored --nocapture`, and the same with `KEPT=1800000 SECONDS=40` for an hour's outcomes. The 4 servers and the client shared 4 cores with other work, on a machine with a load of 50 to 130. So these are single, noisy runs. Memory is that of all 4 servers, with three copies.

| outcomes kept | keepers | median | p99 | memory |
| --- | --- | --- | --- | --- |
| none | one for each deal, in two runs | 74 and 93 ms | 213 and 372 ms | 0.3 GB |
| none | 65,536 | 54 ms | 102 ms | 0.3 GB |
| 1,800,000 | one for each deal | 310 ms | 13 s | 4.7 GB |
| 1,800,000 | 65,536, in two runs | 224 and 54 ms | 747 and 487 ms | 1.8 GB |

**So the goal of 200 ms is not shown for a world that has traded at that rate for an hour.**
Each snapshot encoded every outcome, and each collection and sweep visited them all. A keeper now packs its closed verdicts into one run of bytes. In one pair of runs with 1,800,000 outcomes, at a load of 50 to 100, that took the median from 80 to 69 ms, the p99 from 364 to 217 ms, and the longest from 584 to 370 ms. The slower run began under more load, so some of that may be noise. Memory was not measured again.
