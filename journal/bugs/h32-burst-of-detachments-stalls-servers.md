# H32. A burst of detachments stalls servers

**State:** fixed. [A full window of each request](../full-windows.md) has the figures.

**Found by** a model tester of load, on real processes.

**How it showed.** Two services took 170 buildings of 384 objects apart. A third waited for 9 to 12 s, in other regions too.

**Cause.** Work was bounded by the number and size of requests. But a detachment walks its whole group, a step of one part walks all that hangs from it, and one byte for a large object has all of that object sent to each mirror. Pursuits, the commands that a new owner inherits, and the entries that a follower leaves unapplied went by bytes alone too.

**Fix.** The owner appraises each batch against the region as it is (`region/src/appraisal.rs`), and fills entries by that. It sends a batch back, with a quote for each request, if that is over two entries' work. It does the same while it has a backlog, or 4 MiB wait on one of its links, unless the gateway has nothing waiting there (`host/src/drafts.rs`). The gateway fills its batches and its window by the quotes, and light writers go first. A follower appraises the entries that it leaves unapplied. No outcome depends on an appraisal, so logs replay as before.

While any mirror was filling, each step in a group also had the whole group walked. That now happens only until the mirror has that group.

**Test.** `host/src/drafts/tests.rs`, `gateway/src/tests/costs.rs`, `a_follower_leaves_little_work_for_the_moment_when_it_takes_over`, and `a_step_in_a_group_has_all_of_it_told_only_until_a_mirror_that_is_filling_has_had_it` in `feed`.

**Cost.** A batch that is sent back loses a step of 20 ms. Owners and followers unpack each batch once more, and owners fetch each record once more.

**What failed.** At first the gateway guessed the cost from the kind of request. With a walk for every change but a plain move, 16,000 objects that moved with 8 bytes of data fell 8 s behind. With one only for changes that may concern a group, 16,000 children that moved by offsets fell 5 to 10 s behind. With none for those either, bursts of them were unbounded again. A gateway can't tell the two loads apart.

**Rejected on paper.** A region could stop serving once an entry has used up its effort. But owners and followers count effort differently, and would stop at different requests. An owner could cut a dear batch into pieces itself. But other writers would then wait behind all of those.
