# A lost answer about control delays a much later login

**State:** fixed. It came with [W235](w235-a-logout-ends-control-late.md), so no release has it.

**How it showed.** In the pinned seed `simulate 100000000000022`, a login was left unanswered for 2 s, 7 s after the last fault had ended. The seed began to fail at 5e448efe, which only changed its timing.

**The cause.** A login waits until it is heard that the terms which its logout may end are over, or for 2.5 s (`region/src/holder_check.rs`). No such word ever came for one term from before the second forced recovery.
All of an avatar's terms shared one lease, and each new answer renewed it. A service kept giving things to the absent player, so the stale term never ran out, and the login waited for 2.5 s from the last answer.

**The fix.** Each term has its own lease, which only an answer about that term renews.

**Tests.** That seed, and `answers_about_later_terms_do_not_prolong_the_wait_for_one_that_was_lost` in `region/tests/control_model.rs`.

**Cost.** A few bytes for each term, while its answer is on its way. Format 13 stored none of this, so the upgrade is unchanged.
