# T3. One forced recovery switched off the checks on values for a whole run

State: fixed. It was found by `review`, a model-run check of 0.3.0.

**How it showed.** By reading. Gold that was acknowledged after a recovery could be lost unseen, even in a region that the recovery never touched. So could pins, rulings, finds and the journal's entries. No condition on an avatar's public properties was ever judged.

**The cause.** Each rule asked only whether the run had any recovery.

**The fix.** Each asks whether a recovery can have touched that very write. [The changes](../test-changes.md#floors-and-runs-with-a-forced-recovery) are listed one by one.

**What failed.** A refused change that a recovery might have made first counted as sure, which gave false alarms in 5 of 300 seeds.

**The tests.** The last two in `checker/tests/promises/values.rs`.
