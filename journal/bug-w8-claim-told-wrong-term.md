# W8. A claim that was resent after a recovery was told a version that was not its term

State: fixed.

**How it showed.** A player claimed an object, and didn't read the answer before a power cut. After `meridian recover --if-safe` it sent the claim again. It had control, but each change that named the answer as its term was refused.

**Cause.** A recovery raises the versions in receipts, since the lost end of the log may have given the same versions to other changes. It doesn't raise terms, which their holders may know already.

**Fix.** The receipt of the change that began the present term keeps its version. So do those before it, so that one writer's answers still rise.

**Test.** `a_claim_that_is_resent_after_a_recovery_is_told_its_term`, in `region/tests/recovery.rs`.

**What is left.** Suppose that a recovery does lose changes, and the chosen copy ends with a claim that was never committed. That claim may now be told a number which a lost change was told too. The object itself has leapt, so no viewer is sent that version.
The alternative was to raise the term as well. Then every holder who had read its term before a recovery that lost nothing would find another in the object.
