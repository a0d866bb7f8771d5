# L304. A late copy of `keepJournal(0)` empties every journal

State: fixed. It was found by `clients`, a model-run check of 0.3.0.

**How it showed.** A link stalled with the call on it. The SDK resent it elsewhere, and the service turned the journals on. When the link delivered, they were emptied and off.

**The cause.** A region told a late copy by when its *gateway* had sent it. A copy that is read late has the newest such stamp.

**The fix.** Each region keeps the number of each session's last such request, and obeys no lower or equal one. 0.3.0's SDKs already keep that number on a resend. One that may have a copy elsewhere is no longer refused for a stopped region, since that copy could be obeyed afterwards. The request doesn't say whether it is resent, so any on a resumed connection counts as such. A first fix went by that connection's first 2 s, and a model tester's client resent after 2.3 s.

**The tests.** `a_late_copy_of_a_request_for_a_size_undoes_no_later_one_of_any_session`, in `region/tests/journal.rs`.

**The cost.** About 20 bytes a session in each region, for the retry limit, and for the last 256 sessions beyond it. A client of one's own must number these requests in rising order.

**What that broke.** On a resumed connection, a new request for a stopped region waited for the region, and was not refused. A `Journal` now has an `attempt`, as a `SetRule` does, and only a client that names none is judged by its connection.
The test is `a_new_request_for_a_stopped_regions_journal_is_refused_though_its_session_has_reconnected`.
