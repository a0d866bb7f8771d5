# Merging at the writer

## The problem

A server that is short of CPU still had to read, check and answer every move, though its gateway then merged them. By the roofline a change costs its session and gateway 2 µs,
which is 7% of a city's CPU. With an eighth of the CPU that is over half of what is left, so steps grew, and each had more to read.

## The design

An overloaded server sends `credit`: the sequence below which it has read everything. A client sends one round of changes for each credit, and meanwhile keeps only each object's newest
unsent plain move. The Submit lists the numbers of the moves that were replaced. They become the `Replaced` that a gateway's own merging makes, so regions, receipts and the log are as they were.

- **Credit follows reading, and not answers.** So a stopped region holds up no other's moves.
- **There is none in normal operation.** It starts at a load of 500, or when a client is pushed back. So it costs no byte and delays no move until then.
- **A move that has been on any connection stays as it is**, since it may have taken effect. A merged move is resent whole.
- **Two moves merge only if one verdict fits both:** the same size, both on the land, and within the stride that the Welcome names.
- **A client that holds no moves isn't held.** An import sends as it did.
- **The answer to a replaced move bypasses the padding** that hides whether an object exists. Otherwise a player could name a probe's number as replaced, and have its refusal early.

## Options

| option | why not |
| --- | --- |
| Hold moves once answers are 400 ms late | It needs no new message, and was the first trial. But answers wait for a stopped region, and are late in every failover. |
| Let the SDK work out the replaced moves' versions, with no answers on the wire | Receipts need the numbers all the same, and the rule for versions would be in every SDK. Not built. |
| Expand a merged move into copies in the session | The gateway might send the first copy alone, and its version would have the last one's place. Not built. |
| Leave it to `moveLatest` | It merges only after 16 unanswered moves, which is 1.6 s at ten a second, and only for games that call it. It stays, for stopped regions. |

## Figures

`city --side 4 --scale 0.35 --servers 4 --tls --faults squeeze:0.125:10`, once each, on four cores that the bots shared. Both runs are invalid, since the bots fell behind,
and both missed deadlines before the squeeze too. Both have the gateway that repeats nothing on a timer, and steps that go by the clock.

| | nothing merged | merged |
| --- | --- | --- |
| longest pause of a near object | 8.2 s | 4.3 s |
| changes a second for each core, in the overload | 66,000 | 98,000 |
| last missed deadline, after its end | 6.2 s | 7.1 s |

With a quarter of the CPU and a kill in the middle, on five servers, the pause was 5.4 s. No run lost an avatar or gave a wrong answer.

**The simulator shows no gain.** Of `simulate 940000 --count 60 --overload`, five seeds pause for over 5 s, before and after all of this release's work on overload. The longest pause rose from 7.9 s to 14.1 s.
Its price for a replaced move, 200 ns, is an estimate. In seed 930000 the cause is not the moves. Nearly every client dials spares 0.3 s into the squeeze, before any server has asked for patience.
Greeting them makes the next steps last up to 1.3 s, so the clients give their servers up. A real front [bounds that work](rush-of-logins.md), and the simulated one doesn't.

## What failed

**Merging only moves that name no size.** Every test passed, and a squeezed city merged nothing: its bots repeat the size in each move, as many games will.
`moves_merged_by_clients_total` showed it.
