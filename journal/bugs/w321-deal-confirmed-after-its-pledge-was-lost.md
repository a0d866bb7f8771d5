# W321. A deal is answered as made after a recovery has lost its pledge

State: fixed. A model tester found it on 0.3.0.

**How it showed.** A call waited for a stopped region, and resolved once `recover --accept-loss` had run. The seller was paid, and the buyer still had all his gold.

**The cause.** An `Honour` that found no pledge took it for one that had been honoured already.

**The fix.** Each region notes when it last heard of a lossy recovery. If a missing pledge is older than that, it can't tell. The call is then answered `FORGOTTEN` with that part, and the keeper keeps that as the outcome.

**The tests** are `a_deal_whose_pledge_a_recovery_has_lost_is_never_said_to_be_made` and the next, in `region/tests/deals.rs`.

**The cost.** A deal that was under way may be `FORGOTTEN` though it was wholly made, if a step is repeated across a lossy recovery of any region. A recovery that loses the verdict itself is still the limit that the guides state.
