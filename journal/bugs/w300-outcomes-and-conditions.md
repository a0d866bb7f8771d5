# W300. A deal is made twice, and a condition passes on a sold value

State: fixed. It was found by `economy`, a model-run check of 0.3.0.

**How it showed.** A deal that was resent after two minutes was made again, if an object with an id near 2^52 had been travelling. And in 2 to 6 of 150 sales, an update that expected the seller as owner was made after the buyer was seen to have paid.

**The cause.** An outcome was kept in the record of an ordinary id, and each region that had the record at its collection counted 30 s. A pledge guarded only what a change sets.

**The fix.** Keepers have [ids that no object can have](../one-gate.md#where-outcomes-live). A service's condition on a value that a pledge sets is refused as `IN_DEAL`, and so is one on the version if the part takes one. `Forest::delete` now spares a pledged object whoever calls it, and so does an excursion's return.

**The tests.** `a_verdict_lasts_its_hour_whatever_objects_there_are_and_wherever_they_go` and `no_condition_is_judged_by_a_value_or_a_version_that_a_pledge_will_replace`, in `region/tests/deals.rs`, and `region/src/keeper/tests.rs` for format 13's outcomes. `--deals` has a service that meddles.

**The cost.** One byte more for a keeper's id, and two for each record that has a pledge or verdicts.
