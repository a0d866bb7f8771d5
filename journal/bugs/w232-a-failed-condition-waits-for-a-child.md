# W232. A change whose condition had failed was refused as `UNAVAILABLE`

State: fixed.

**Found by** `5000377 --rules --economy`.

**How it showed.** A service's change to a vehicle expected the wrong owner. Something under the vehicle was on its way to a stopped region. The answer was `UNAVAILABLE`, and not `WRONG_VALUE`.

**Cause.** Such a change is judged twice, with and without the absent child, and waits if the two outcomes differ. Only one of the two looked at the condition.

**Fix.** Both do, and so for every proviso that is about the object itself.

**Test.** `a_change_whose_condition_fails_is_refused_without_word_of_the_crate`, in `region/tests/excursions.rs`.
