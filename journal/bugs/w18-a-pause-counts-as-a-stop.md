# W18. A server counted its own pause as a region's stop

State: fixed.

**How it showed.** In `simulate 52000610 --hostile --links internet`, a server was paused for 4 s while a change waited for a region to have an owner. As it woke, it had that change refused as `UNAVAILABLE`.
The writer had sent the change again through another server, and was given that refusal there. In this run the region had really been without a majority all the while. But the server could not know that,
and a test showed that it refuses just the same when the region is well.

**Cause.** A gateway refuses once it has known of no owner for 5 s. It counted the time for which it had stood still, and acted on that before it had read what came meanwhile.

**Fix.** A gap of over 700 ms between two of a front's steps doesn't count (`Gateway::overlook`).

**Tests.** `the_time_for_which_a_server_was_paused_does_not_count_towards_a_regions_stop`, in `node/src/retries.rs`, and that seed.

**Cost.** Where a region has really stopped, a server that was paused refuses later by the length of its pause.
