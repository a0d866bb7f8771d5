# One gate for writes

## The problem

A change passed the lease's fence, was charged to its connection, and had a receipt. Deals, rulings and a journal's size were each added with a way of their own, and each lacked some of that:
[S300](bugs/s300-superseded-session-makes-deals.md), [L304](bugs/l304-late-keep-journal.md) and [H303](bugs/h303-bursts-of-deals.md) are one mistake.

## The gate

`Context::submit` takes a `Pass`, which only `session/src/gate.rs` and its modules can make. `Context::ask` takes a `Query`, which has no variant that writes.
A new write must be a `Write`, and the compiler then asks for its price, how it is sent, and how it is refused at the fence.

Changes keep their own queue, since they also wait for views and for each other. We didn't make them a `Write`: a move would have paid for an enum of rare, large cases.

What a fenced deal is told had three options. None was measured, since they differ only in what they answer.

| option | why not, or why |
| --- | --- |
| Leave it unanswered until the session ends | A worker whose deal was made just before the takeover would never learn that |
| Read the verdict, and refuse if there is none | A copy from before the takeover may still be on its way, so that refusal could be false |
| **Propose a refusal, and tell the verdict that stands** | The answer is the deal's one outcome. It may use the id up |

The refusal is `UNAVAILABLE`, and not `SUPERSEDED`, since the heir may send the same id and is told the same.

## Deals wait their turn

A server begins deals while fewer than 2,048 parts are under way. Connections take turns, and one with fewer than 64 parts under way never waits. A deal gives its room up once it has to wait for a stopped region.
Only that one bound was tried. These are one or two runs each of a debug build with optimisations, on three or four cores of a busy machine.

| case | 0.3.0 | now |
| --- | --- | --- |
| 12 workers send 48,000 payments of 16 parts | 1% to 21% are `UNAVAILABLE` | All are made, in 13 to 22 s |
| 4,070 sales of ships' parts | A bystander waits for 5.2 to 9.2 s | 0.27 and 0.33 s |
| 120 workers send 480,000 payments, ten to each purse | Not run | None is `UNAVAILABLE`, in 200 s. Half meet another for the same purse, and are `IN_DEAL` |
| 40,700 sales, from 20 services | Not run | All are made in 185 s, and a bystander waits for 0.74 s at most. Regions changed owner 19 times |

The better figure in each of the first two rows came before parts were priced, so the bound alone mends those cases. The price matters when many servers deal in one region, since each has its own bound.

## Where outcomes live

| option | why not, or why |
| --- | --- |
| Age a record only if it has stayed since its region's last collection | An object that never stops would keep its outcomes for ever, and carry them over each border |
| A table in the home region | Snapshots, cuts, salvage and the census would each need to learn of it |
| **A record under an id that no object can have** | All of those carry it as before |

The new id is the old one plus a constant whose product with the hash's multiplier is 18. So it has the same home on any land, and an upgrade moves nearly every outcome within its region.
The rest are with objects elsewhere. Their home knows that by its pointers, and decides nothing for those keepers until it has fetched them (`region/src/keeper.rs`).

## Time that stretches

A pledge had 3 s and an excursion 2 s, by stamps, which no overload slows. The gateway now puts its own stretch in the request, in one byte, and the pledge, the anchor and the absence keep it.
An excursion's ancestors wait longer by the same factor, since its anchor must stay true. So a stop during an overload holds a vehicle for up to 24 s, and not 3.

**Its gain has not been measured.** We expected `--overload` to show it, and 200 seeds gave the very same figures before and after: those seeds have no attachments and no deals. Tests show only that the time is carried and obeyed.
One slow region stretches nothing, since the factor goes by the median server.
