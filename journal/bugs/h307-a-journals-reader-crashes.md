# H307. The end of a session kills a journal's reader, and two small faults of the SDKs

**State:** fixed.

**Found by** `clients`, a model-run check of 0.3.0.

**How it showed.** Node died of an uncaught `ClosedError`, past the reader's `try`. TypeScript also named no `part` of a deal that it refused itself, and Rust's `keep_journal` did nothing until it was awaited.

**Cause.** A reader that had caught up was asleep, so the session saw nobody waiting, and threw. `keep_journal` was a lazy stream.

**Fix.** The session counts its journals' readers, even while they handle an entry, and its end wakes them. A refusal of a part names it. Both SDKs queue a journal's size for all regions at once, so two calls keep their order.

**Tests.** `parting.test.ts`, `economy.test.ts`, and `a_journal_is_turned_on_even_if_nobody_awaits_that`.

**Cost.** A read that follows an unawaited `keepJournal` waits behind its requests.
