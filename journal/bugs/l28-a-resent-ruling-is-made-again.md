# L28. A resent ban or parcel is made again

State: fixed. Found by a model tester, on real processes.

**How it showed.** A tool lifted a ban and lost the answer. Its resend undid a ban that had been acknowledged since.

**The cause.** Each server gave a copy a fresh stamp, and a receipt only shut out earlier attempts.

**The fix.** One keeper, the arbiter, makes and stamps each ruling, and keeps its receipt. The session takes the arbiter's copy to the other keepers. A resend spreads whatever stands, or nothing once that is settled. If the session goes half way, the arbiter sends a copy round the keepers every 30 s.
Past the retry limit the arbiter keeps one number for each of its last 65,536 writers, and answers `FORGOTTEN`.

A receipt in each keeper would not do: one that had missed the first attempt would take the second under its new stamp, and the keepers would differ for good.

**The tests** are `node/src/front/ruling_tests.rs` and `region/tests/rulings.rs`.

**The cost.** A ruling takes two commits in a row instead of one, and a connection's first parcel three. Format 12 has the receipts.
