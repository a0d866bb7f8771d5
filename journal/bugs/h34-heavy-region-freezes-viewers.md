# H34. A failover freezes the players of a heavy region

**State:** fixed for what is near a viewer. After a crash, objects that look small from every viewer still wait for their slices.

**Found by** a model tester of load, on real processes.

**How it showed.** A region held 50,000 objects of 2 kB. After its owner was killed, or sent SIGTERM, a player heard nothing for 10 s.

**Cause.** The next server's mirror is filled at 13 MB a second, in the order of the region's records, so the avatar came last. A server that was only leaving also gave its views up before the next was ready.

**Fix.** A mirror that is being filled tells the owner where its viewers are. If over 32 slices are left, the owner sends avatars first, and then what looks largest from those places (`feed/src/priority.rs`). A leaving server keeps its views until a healthy one is ready, and its process waits for that.

The pause is now 0.3 s after a kill and 0.4 s after SIGTERM, on a busy machine where it was 0.2 s with no fault.

**Test.** `what_is_near_a_viewer_comes_first_if_its_region_takes_long_to_send` in `feed`, and `a_server_that_is_leaving_keeps_its_views_until_the_next_has_mirrored_their_region` in `balancer`.

**Cost.** A planned stop takes as long as the next server needs to fill its mirror, up to the 20 s that it always could take.

**Rejected on paper.** Larger slices. A mirror grants room at each step whether or not the last slice has come, so they would overflow a slower link.

**What a tester broke.** The players of a small region froze for 10 s, if its owner also had a heavy one. Slices went to regions in the order of their numbers, and a region heard of viewers only once it had sent 1 MiB. An owner's regions now take turns (`feed/src/turns.rs`), and all of them hear of the viewers together. That pause is now 0.7 s. The test is `a_heavy_region_keeps_no_other_of_its_owner_waiting_for_slices`.
