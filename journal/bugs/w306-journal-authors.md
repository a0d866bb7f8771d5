# W306. The journal names the wrong deal, and omits a second login

State: fixed. It was found by `review`, `known` and `world`, a model-run check of 0.3.0.

**How it showed.** After a shop and its server died, up to 120 edits were listed under another deal's id. A login that took a live avatar over had no entry.

**The cause.** One command could finish many deals and expire avatars, and the journal was written once, at its end. A takeover that altered nothing else passed for an avatar's move.

**The fix.** The journal is written before and after each part. A takeover is `updated`, as it already was with other data. `created` would have told a reader that counts players of one too many. The checker now judges authors and logins.

**The tests.** The last two in `region/tests/journal.rs`. Without the second fix, the checker finds 37 missing logins in 81 seeds of `--deals --journal`.

**The cost.** One entry for each reload.
