# L330. Six faults of the new rollback

**State:** partly fixed. See [what is left](#what-is-left).

**Found by** a model tester of [the one plan](../one-plan-for-a-rollback.md), on real processes. The tests are in `crates/cli/tests/operating`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a file of one area, a missing parcel was not set again | The file lacked the parcels around it, so they counted as newer. A shared edge counted as an overlap | The header has their checksums. Lines would have been loaded by a plain import. An edge is no overlap | `a_file_of_one_area_sets_a_parcel_again_beside_a_neighbour_and_within_an_older_one` |
| A chest that was looted and deleted meanwhile came back full | Any missing object that was to be put back counted as the rollback's own deletion | Junk goes first, then other groups, then those with private properties. Each round's ids are appended to the plan's file just before it, and only those are owed. A deletion that finds its object gone takes the claim back | `a_shoved_thing_that_the_game_deletes_while_the_file_is_read_stays_deleted`, and the next |
| A sword was hung on a rack, or a parcel set over land, that was sold during the deletions | Only deletions checked a stake | Both are read again after the deletions. The part then comes back detached, the parcel is left out, and both are named | `a_part_is_not_hung_on_what_is_sold_picked_up_or_taken_out_once_the_plan_is_made`, and the next |
| A file that 0.3.0 had salvaged deleted a house that it lacked | It looks like an export | An export now says `whole`. Any other file deletes nothing that is older than its newest object. Judging every file so would spare what an earlier rollback had brought back | `a_file_that_may_have_been_salvaged_deletes_nothing_older_than_its_newest_object` |
| Against 0.3.0's servers, `--replace` died with `MALFORMED` and left a plan, and `import` loaded | The check for old servers was one that 0.3.0 passes | It asks for the feature `WHOLE_CUTS` | `an_import_refuses_servers_that_lack_its_provisos_and_leaves_no_plan` |
| 0.1.0's `export` replaced a good file with one that had no gold | It scans, and takes no cut | None. Its requests are those of a game's service that names no features, so refusing it would break those. The guide and the changelog had promised that, and no longer do | None |

A seventh showed once in the tester's random load, on a busy machine: a repeat planned afresh and left the saved plan. That run's warning wasn't kept, so the cause was found by reading. A plan named only the servers that the command had first heard from, and two runs can hear from different ones. It now names all that have reported to the directory (`a_plan_names_all_of_its_worlds_servers_and_not_only_those_that_were_just_heard`).

**Cost.** Up to three more fsyncs, one more reading of the world if a parcel is missing, and a read of each staying parent and of each part with private properties.

## What is left

- A run is interrupted after it has noted an object as owed, and the game then deletes that, before the run did or after it was back. The repeat creates it again, as it does a missing object that the first run had created. The world doesn't say who deleted an object, and the other guess would lose it. `a_repeat_does_not_refill_what_the_first_run_was_just_about_to_delete` is expected to fail.
- The second reading is not a proviso. A sale between it and the write is still overlooked, and so is the deletion of a part. That is a few round trips for a plot, and longer for thousands of parents or a large world. A part with no private properties is not read again at all.
- A file that 0.3.0 salvaged can't show that it lacks an object that is newer than all of its own. That object is listed, and deleted.

The first two need regions to note who deleted an object, and a creation to carry its parent's stake. `Proviso::MissingSince` could cover an object that was already back, if the plan kept a stamp for each owed id. That is untried.

**What a second tester found, and is open.** A rack that the rollback has just put back is sold into a hand while 150,000 other roots are created. Its old part is then hung on it, and nothing is named. Only the parents that stay are read again.
