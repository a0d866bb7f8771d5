# W321. A deal is answered as made after a recovery has lost its pledge

State: fixed. A model tester found it on 0.3.0.

**How it showed.** A call waited for a stopped region, and resolved once `recover --accept-loss` had run. The seller was paid, and the buyer still had all his gold.

**The cause.** An `Honour` that found no pledge took it for one that had been honoured already.

**The fix.** Each region notes when it last heard of a lossy recovery. If a missing pledge is older than that, it can't tell. The call is then answered `FORGOTTEN` with that part, and the keeper keeps that as the outcome.

**The tests** are `a_deal_whose_pledge_a_recovery_has_lost_is_never_said_to_be_made` and the next, in `region/tests/deals.rs`.

**The cost.** A deal that was under way may be `FORGOTTEN` though it was wholly made, if a step is repeated across a lossy recovery of any region. A recovery that loses the verdict itself is still the limit that the guides state.

## A part that was made, and then lost

A model tester of the operator's tools found it. The buyer's part was made, the call waited for the seller's stopped region, and the recovery lost the buyer's part. The dealer counted the `Done` from before, and answered "made".
It now takes those steps once more after a wait for a stopped region, which costs such a deal one more commit. The test is in `session/src/gate/dealer.rs`.

**A deal that was over before the recovery keeps its outcome**, if it is sent again. The same tester showed that, and our guide had claimed more. It is a confirmed change that the operator chose to lose, like any other.
A closed outcome names no parts, so a keeper could only doubt all of its last hour. A game that replays its orders after a disaster would then get `FORGOTTEN` for every one, and an hour later pay each again. We judged that worse, and narrowed the guide's sentence.

A model tester of that fix showed its price. The time of a loss is kept for the whole world, so a deal that has waited through any lossy recovery is answered `FORGOTTEN` even if it is whole, and may name a part whose region never stopped.
