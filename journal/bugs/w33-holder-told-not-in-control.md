# W33. A holder is told `NOT_IN_CONTROL`

**State:** fixed.

**Found by** the simulator, and then a model tester on real processes.

**How it showed.** A rightful change was lost between two that were refused. Its retry was refused too.

**Cause.** One receipt stood for every number from the first refusal of a run to the last.

**Fix.** A receipt stands only for numbers that follow each other with no gap.

**Test.** `a_holders_change_that_was_lost_between_two_refusals_is_not_taken_for_a_third`, in `crates/region/tests/receipts.rs`.

**Cost.** A stranger can leave up to its full ration of receipts on an object, where it left one.
