# L39. Salvage loses rules and arrivals

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** `salvage --all` wrote a copy's old gold, revocations and parcels over newer ones. It left out the bans of two of their three keepers, and an avatar whose record was on its way home. One bad sector cost a third of the objects. `recover` didn't list a logged-out avatar that it had put back.

**Cause.** Salvage reused a scan, which has no versions for rules, lists each ruling at one region, and skips outboxes' saved parts. Replay admitted handoffs only in order, so none after a lost one. The census listed only records with objects.

**Fix.** A copy gives its `Remains`: every record, wherever it is, with its version, and every ruling with its stamp. The newest of each wins, and that may be a deletion or a repeal. After a gap, each handoff is taken once, in any order, and replaces an older record whose departure was lost. The census lists records that have anything saved.

**Test.** The three tests that begin with `salvage_`, and `a_recovery_lists_a_logged_out_avatar_and_salvage_prefers_what_came_after_it`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** Salvage keeps about 50 bytes more for each id. A deletion or a repeal is forgotten after the retry limit, so a copy that was set aside before it still brings that thing back.
