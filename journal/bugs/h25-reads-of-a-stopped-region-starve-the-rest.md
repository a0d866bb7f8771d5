# H25. Reads that waited for a stopped region kept deleted objects in everybody's sets

State: fixed.

**How it showed.** A viewer reconnected with 20,000 objects of a stopped region, which its new mirror lacked. Objects that had been deleted in running regions were still in its set 30 s later, and in that of a bystander on the same server. A crowd that held as many between them did the same.

**Cause.** A view reads by id whatever its viewer holds and its mirror lacks, and a server has room for only so many such reads. Those of a stopped region kept their room for seconds, ended with no answer, and were made again at once, in the order of their ids.

**Fix.** A first read takes up most of its room only for ten steps, by when a running region has answered. A read that has ended with no answer is remembered, and its repeats take turns in a room of their own (`view-server/src/lookups.rs`).

**Tests.** `reads_that_wait_for_a_stopped_region_hold_up_no_others` and the one after it, in the same file.

**Cost.** A server may have 39,000 such reads under way, where it had 8,192. In the first moments of an outage a healthy read can still wait, for about 200 ms for each 6,000 that are ahead of it.
