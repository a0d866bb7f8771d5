# H9. Objects in running regions stood still while another region was stopped

State: fixed.

## A change waited at its id's stopped home

A change that was resent went to the id's home, and stayed there while that was stopped, with all later ones behind it. It now [searches the running regions](w4-stale-route-refuses-healthy-object.md), like any other.
The test is `an_object_whose_home_has_stopped_is_found_in_whichever_running_region_has_it`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`.
The first such change of each writer [was late](d14-search-for-an-object-is-slow.md), if nothing pointed to the object's region.

## A change waited for a handoff that never began

**How it showed.** Three writers pulled an object to and fro between two running regions, while its home was stopped. One writer's changes then waited for 2.4 s, and the others' were answered at once.

**Cause.** That writer's move was answered with the region that the object was about to leave for. But another writer moved it back in the same entry. The gateway kept asking the first region for up to 5 s, since a record may be on its way for so long, and only the home could have known better.

**Fix.** It now asks both ends of the handoff by turns (`Track::turn_back`). The test is `an_object_whose_home_has_stopped_is_not_awaited_in_a_region_that_it_never_left_for`, in the same file.

## A bus froze if its crate was sent to a region that was just stopping

**How it showed.** A service moved a crate from a bus to a ship in another region, at about the moment when the ship's region lost its majority. Changes to the bus were then refused as `UNAVAILABLE` until that region was back.

**Cause.** An attachment is made or refused at one commit, by a region that has both groups. So the crate's whole group went to the ship's region with the request, and a handoff can't be called back.

**Fix.** The crate now goes alone, with what hangs from it. We call that an *excursion* (`region/src/excursion.rs`).

1. The bus's region hands the crate off, unchanged and still naming the bus. It takes along an *anchor*: its ancestors' poses and layer. The bus keeps an *absence*: stand-ins for all that has left.
2. The ship's region makes the change or refuses it, by the anchor, as it does for a root. It does so only in an entry that is stamped within 2 s of the departure.
3. If the change is made, the bus is told, and forgets the absence. If not, the crate travels back to the bus, wherever that is, and catches up with whatever befell its stand-in.

Changes to the crate's ancestors wait for the outcome, as they did when the whole group travelled. But they wait only until their own region's stamps are 3 s past the departure. The other riders and the ship never wait.
While such a change waits, no new excursion begins under its object. Without that rule, 85 overlapping ones a second kept a change to their root waiting for 20 s.

**Why it is right.**

- *One owner.* The crate's records move by ordinary handoffs. Stand-ins are never served, published, scanned or offered in a census.
- *One instant.* The ancestors don't change until 3 s after the departure, and the verdict is stamped within 2 s. So the anchor is true at the verdict's stamp, and the change has the outcome that it would have had with both groups in one region.
- *No cycles.* Until its excursion ends the crate is in no region's table, so nothing can be hung on it.
- *A refusal has no effect.* After the 3 s, a change to the old group is judged twice, with the stand-ins and without them. It is made only if both agree, and with the stand-ins in place. So the crate still fits if it comes back,
  no player's right was exceeded, and the crate is detached exactly as if it had never left.
- *Viewers.* Feeds tell of the crate's departure, on the bus, and next of the crate on the ship or back on the bus. There is no other state.
  If a mirror hears of a change to the bus before it hears of the crate, it counts the crate as [a late child](w3-deleted-parent-stays.md). The bus is kept up to date, and doesn't leave a set that has the crate.
  A region that only passes the crate on dates its news by the first departure. With a later date, a mirror believed the anchor's old layer, and dropped the crate (`50001492 --hostile --links internet`, at cdd2722).
- *A lost word does no harm.* An absence that outlives its excursion only keeps room. A region looks for its absent children at roll calls, and whenever a change waits for one.
- *Forced recovery.* A crate that a census restores from an outbox goes back to its bus. If the bus or the absence was lost, it is detached where it was.
  At first the crate could be restored, or arrive, a moment before its bus, and then took that for lost. Now a region restores all that it can before it looks for a crate's parent, and parents first.

**What still needs the stopped region.** The crate itself does. So does a change whose outcome depends on whether the crate is on the bus, such as hanging the bus where the crate would be a ninth level. That is refused as `UNAVAILABLE`.
No design can answer it: the ship's region may have acknowledged the attachment just before it stopped, or may be about to refuse it, and both look the same from outside.

So does a change that would delete one of the crate's ancestors, or take the crate to another layer. At first those were made, and [the crate's viewers kept the deleted bus](w3-deleted-parent-stays.md#a-child-that-is-in-doubt).

**Failed attempt.** In the first version the ancestors didn't wait at all. Then the crate's new offset came from the bus at one moment and the ship at a later one, and the checker found such a version in 12 of 300 hostile seeds.
A reservation in the ship's region was not built. It leaves the same doubt with the ship instead, and adds two commits to each such attachment.

**A change to the simulator.** It tells the checker when each version was committed, and the checker holds a kept offset to the world at that very moment. But an entry that was proposed in time can be stuck in a stopped region, and commit after the bus has gone on.
No fix could avoid that, since an entry is fixed when it is proposed. So in that one case the history now says from when the version may count (`stuck` in [the history](../../docs/testing/history.md)). Clients can't tell, since the change was unanswered all that time.

**Tests.** `a_bus_drives_on_although_its_crate_was_sent_to_a_region_that_was_just_stopping` and those after it, in the same file as above. `region/tests/excursions.rs` has stories, and plays random changes of services and players in two worlds, of which only one has
excursions that come to nothing. The two must end alike, also after a forced recovery of any region.

We also sorted every refused or waiting change of `churn --scale 0.15 --servers 5 --seconds 60`, with `--faults long-stop` on seeds 26, 261, 262 and 263, and `long-split` on 16, 161, 162 and 163. Each run has 340,000 to 430,000 of them.
Over 98% were of an object in a stopped region, or of an unused id whose home was stopped. Nearly all others were of an object that was entering or leaving a stopped region, named a parent there, or were queued behind such a change.
The bench counts some thousands of these as `refused`, since it can't tell where those objects were. The rest were of logins that were turned away as `BUSY` on our shared cores, of sessions that had ended, and one answer that took 1.0 s.

**Cost.** Regions are in format 5. The ancestors' changes are sent again and again while they wait. If a handoff takes over 2 s, such an attachment starts afresh.

## A bus waited for its crate long after a region had stopped

**How it showed.** Six seconds into a split, a vehicle in a running region stood still for 3 s. A crate on it had just set out for a parent in a region that had been stopped all that time.

**Cause.** The gateway checked that the parent's region had an owner only when it first sent the change. That was 1.5 s into the split, just before the owner resigned. The change then waited for almost 5 s behind an earlier one, and set out on the old word.

**Fix.** Every copy of a change now leaves with the gateway's present word of that region (`Track::renew_leads`). A region that has lost its majority is known to have no owner within about 1.6 s. So a wait of 3 s ends within the fault's 5 s.

**Test.** `no_bus_waits_for_its_crate_once_the_fault_is_five_seconds_old`, in the same file. It sends crates at 31 moments of a kill, a pause and a split, each with and without the region's owner among the victims.
