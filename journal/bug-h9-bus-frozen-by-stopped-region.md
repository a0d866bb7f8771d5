# H9. Objects in running regions stood still while another region was stopped

State: partly fixed.

## A change waited at its id's stopped home: fixed

A change that was resent went to the id's home, and stayed there while that was stopped, with all later ones behind it. It now [searches the running regions](bug-w4-stale-route-refuses-healthy-object.md), like any other.
The test is `an_object_whose_home_has_stopped_is_found_in_whichever_running_region_has_it`, in the same file as the one below.

`refused` fell from 8,773 to about 5,000 in `churn --scale 0.15 --servers 5 --seconds 60 --faults long-stop --seed 26`, and from 6,716 to 4,313 with `long-split` and seed 16.
Of the rest, those that we read were creations of ids whose home was stopped, changes to objects in a stopped region or on their way to one, or changes to attached objects, which the next part may explain.

## A vehicle freezes if its cargo is sent to a region that is just stopping: open

**How it shows.** A service moves a crate from a bus to a ship in another region, at about the moment when the ship's region loses its majority. Changes to the bus are then refused as `UNAVAILABLE` until that region is back, though the bus's region and its home are running. Nothing is lost.
A player can do this only to a group that it may drive.

**Cause.** An attachment is made or refused at one commit, by a region that has both groups. So the crate's whole group goes to the ship's region with the request, and a handoff can't be called back.

**Why it isn't fixed.** These were weighed on paper, and none was built.

| design | what is wrong with it |
| --- | --- |
| Detach the crate, and send it alone | If the attachment is refused, the crate is off the bus, though a refused change must have no effect. |
| Send the crate alone, still naming the bus, and hang it back after a refusal | Meanwhile the bus may be deleted with its children, hidden or attached without it. Feeds, scans and the census all rely on a group being in one place. |
| Leave the crate on the bus, locked, and send a copy | One id then has two records, of which the stale one goes on being published. The bus's deletion still has to wait. |
| Bring the ship to the bus | The ship freezes instead, if the bus's region stops. |
| Ask the ship's region for a sign of life first | That only narrows the moment, and adds a commit to each such attachment. |

The second or the third could be made to work. Either changes the rule on which all of [attachments](attachments.md) rest, and so risks wrong answers in order to shorten a wait.

**What to do meanwhile.** Send a detachment and the attachment together, as a passenger must. Then only the crate travels.

**Test.** `a_bus_drives_on_although_its_crate_was_sent_to_a_region_that_was_just_stopping`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`, is expected to fail.
