# W8. A claim that was resent after a recovery was told a version that was not its term

State: fixed.

**How it showed.** A player claimed an object, and didn't read the answer before a power cut. After `meridian recover --if-safe` it sent the claim again. It had control, but each change that named the answer as its term was refused.

**Cause.** A recovery raises the versions in receipts, since the lost end of the log may have given the same versions to other changes. It doesn't raise terms, which their holders may know already.

**Fix.** After a recovery that can lose nothing, the receipt of the change that began the present term keeps its version. So do those before it, so that one writer's answers still rise.

At first that was done after every recovery, and `simulate 31000620 --hostile --links internet` then found five versions that were each told to two writers. The chosen copy was a deposed owner's, and ended with changes of control that had never been committed.
So after a recovery that may have lost something, the term leaps together with the receipts. That also keeps a term from coming back after the lost end of the log had ended it.
Three bits of the lineage count such recoveries. A single flag failed on that very seed, where a safe recovery follows before the region has heard of the first.

**Cost.** After such a recovery, a holder's changes that name its old term are refused as `NOT_IN_CONTROL`. It still has control, and finds the new term in the object. A lineage has 28 random bits, where it had 31.

**Tests.** `a_claim_that_is_resent_after_a_recovery_is_told_its_term` and the test after it, in `region/tests/recovery.rs`, and that seed.
