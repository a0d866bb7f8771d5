# H303. A burst of deals stalls others, and a pledge outlasts an unrelated stop

State: fixed. It was found by `economy`, `known` and `review`, a model-run check of 0.3.0.

**How it showed.** 4,070 sales of ships' parts held a bystander up for 5 to 9 s. Of 48,000 payments, 1% to 21% were refused as `UNAVAILABLE`. And orphaned pledges stood for as long as the home of their objects' ids was stopped.

**The cause.** A server pledged every deal at once, so verdicts queued behind later pledges for more than the 3 s that regions wait. A step of a deal was priced at no work, and its client was never pushed back. A check went from the keeper back to its pledge by way of the id's home.

**The fix.** [Deals wait their turn](../one-gate.md#deals-wait-their-turn), and count against their own connection. A part is appraised by the code that appraises an update. A pledge's patience stretches with its gateway's timeouts. A check goes straight back to the region that began it. A part that is refused after its verdict is logged and counted, and fails a simulation.

**The tests.** `session/src/gate/deal_lines.rs`, and in `region/tests/deals.rs` those of the price, the stopped home and the pledge's patience.

**The cost.** Deals that are still in line when their client leaves are dropped. While a region fails over, a heavy writer's other deals may wait for room.
