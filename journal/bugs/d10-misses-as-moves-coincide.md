# D10. A viewer can be late when several moves coincide

State: fixed.

A few seeds missed a deadline by 10 or 20 ms, though nothing had failed and no attachment was slow. We traced them to five causes.

## A rider's view was sent to its root's region: fixed

**How it showed.** In `2000022000297 --links internet`, a rider sat 200 m from its root, across a border. It got no frame for 180 ms.

**Cause.** The answer to a change names the region that has the avatar's record, which for a rider is its root's. The session took each answer to mean that the avatar had been moved there. So it gave up the view that it was opening, and opened one in the wrong place, for as long as answers kept coming.

**Fix.** An answer moves the view only if it names another region than the last answer did. The test is `a_rider_far_from_its_root_is_not_looked_for_in_the_roots_region_after_each_answer`, in `session/src/avatar.rs`.

That left two cases, in which an answer still counted for more than what a view had seen. In `55001452 --hostile --links internet`, at 851f27f, the answer to a boarding came just after a view had seen the rider aboard.
In 55001087, the vehicle had jumped away and back between two answers, so the session kept the old place and ignored the view's word of the second jump, whose version was lower. Each lost 40 to 140 ms.
A session now remembers at which version it learnt the avatar's place, and an answer that only names the root's region leaves both alone. The tests are the two after that one.

## A view waited for a move that had been refused: fixed

**How it showed.** In `9351750 --hostile`, a rider sent a teleport, which was refused since it rode. Its new view waited for 100 ms, until some later change made the version that it expected.

**Fix.** A session now gives up a view that waits for a version which none of its changes is about to make. The test is `a_rider_whose_teleport_is_refused_is_not_left_without_frames`, in `proof/simulator/src/simulation/stories/distance.rs`.

## An avatar that jumped again before its view had opened: fixed

**How it showed.** Two jumps within 40 ms made `24001265 --hostile --links internet` 2 ms late. A rider whose vehicle jumped to another server's land at every step got no frames until that ended.

**Cause.** The old view tells of the jump at one step, and the new one opened just after that step had begun on its own server. It waited for the next, and by then the avatar had gone on.

**Fix.** If a view has ended so, with no frame, the session marks the next as *chasing*. Such a view joins the step that is under way, if its mirror has not changed since that began (`admit_chasing`, in `view-server/src/server.rs`). An overloaded server doesn't do that.
The tests are `and_so_does_a_rider_whose_van_jumps_to_another_region_at_every_step` and the one after it, in `distance.rs`.

**Cost.** The message that opens a view has one more field.

## A rider of a hidden vehicle lost a whole tick: fixed

**How it showed.** In `2000056002832 --links 120`, at 851f27f, a viewer left a vehicle that was hidden from it for one across a border. It had no frame for 120 ms, and another object was 4 ms late.

**Cause.** A rider is sent its vehicle even if that is hidden, but only while one feed vouches for both. So no frame can be written while the avatar is between two regions. That takes a commit or two, and the next try came a whole tick later.

**Fix.** It now comes at the next step. The test is `a_rider_that_changes_hidden_vans_across_a_border_loses_no_tick`, in `distance.rs`.
At first a view that waited for any feed tried again at every step too. That lengthened a pause in an overload to 5.1 s, so those still wait for their tick.

## A region that changes owner in a drain: fixed

**How it shows.** In `9244227 --hostile`, a server is drained, and a player who sees private layers gets no frame for 340 ms. It is up to 110 ms late. That seed comes and goes as other changes alter its course.

**Cause.** The drain gives the player's server more land to mirror, and the new objects come in slices. The avatar's region changes owner before the last slice, so the mirror must begin again with a snapshot.
A player with private layers [is shown nothing](s2-revoked-layer-in-a-split.md) until the snapshot has told of its avatar, since a revocation might have been missed. Its avatar was in the last slice, 260 ms after the first.
That seed has slices of 446 bytes, so that its few objects take as many slices as a far larger region's would.

**Fix.** A mirror that needs a lease for an avatar, and knows it only from before the snapshot, asks the owner for that avatar by id. The owner tells of its group at once, to that mirror alone, and again in its slice.
So the wait is one question and its answer, however large the region. A mirror asks for at most 256 avatars of one region at a time.

Telling all avatars with private layers first would not do: a region may have thousands, and mirrors that join at different times share one order of slices.

**Test.** `an_object_that_needs_a_lease_does_not_wait_for_its_slice_of_that_snapshot`, in `feed/tests/handover.rs`. That seed had stopped failing before the fix, so no whole run has shown the gain.
`28000461 --hostile --links internet` was late in a drain at d16b4db too, and was not traced.
