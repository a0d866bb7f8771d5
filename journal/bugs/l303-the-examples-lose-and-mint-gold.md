# L303. Our own examples lose and mint gold

**State:** fixed.

**Found by** `studio`, a model-run check of 0.3.0.

**How it showed.** A gift turned 5,000 gold into 100. At the price `"30"`, a purse of 100 became 10030. Buying a hat freed reserved health. Two workers that followed the guide's two rules for retries paid twice, and a third was told "too little gold" of a deal that was made. A seller swapped the goods. The town took 50 gold and died before it set the parcel.

**Cause.** Each example was written for one worker, an honest player and an empty world.

**Fix.** `adding` checks every sum. `once` derives the ids `order/1`, `order/2` and so on. An offer freezes the item and stores its terms on it, and the deal expects those terms. `reserve` adds to an avatar's reserved fields, with a private mark as its condition. The town's gold buys a deed in one deal, and each service sets the parcel from the deed as it starts.

The hard case is a worker that objects, as to an empty purse. It can't tell whether its own order emptied that, and no call asks only for an outcome.

| option | verdict, on paper |
| --- | --- |
| Send the real parts with a false condition | Its `WRONG_VALUE` looks like a lost race, so another worker goes on to the next id, and makes an order that this one has reported as failed |
| A receipt in the purse | It needs room for every order, or forgets some |
| **Send a deal about an id that no object has** | A deal that was made gives `DUPLICATE_DEAL`. Otherwise the saved outcome names that id, and every worker stops there |

An order can be run again only while its outcomes are kept, which is an hour. A deal still can't expect an item's children, or sell more than 16 things.

A tester of this fix then found that `once` took a read's passing `UNAVAILABLE` for an objection, so an outage of 11 s called 26 of 60 payments off for good. It now throws that, or a `FullError`, before it saves anything. An outage could also have used up all 50 ids of an order, so now only lost races count, and `once` waits out the rest.

**Tests.** `sdk/typescript/test/market.test.ts`, which kills a worker after each of its requests, and "the town copes with hasty players, reloads and a dying service".

**Cost.** A sale takes two more writes, and a refused order one deal.
