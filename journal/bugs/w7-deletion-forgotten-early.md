# W7. A child that was deleted with its parent was forgotten within 30 s

State: fixed.

**How it showed.** Half a minute after such a deletion, a creation that expected the id never to have been used was accepted, and one that expected the deletion's version was refused.

**Cause.** Only its receipts kept a deleted record. A child that nobody had changed for eleven minutes had none.

**Fix.** The home's first collection after a deletion dates it, and the record stays until the horizon has passed that date (`Retention`, in `region/src/horizon.rs`). This also holds for an expiry, and for a deletion that was long on its way to the home.

**Test.** `a_childs_deletion_is_remembered_until_the_retry_limit`, in `region/tests/stories.rs`.

**Cost.** 8 bytes in each record.
