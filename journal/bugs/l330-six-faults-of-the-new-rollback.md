# L330. Six faults of the new rollback

**State:** fixed, but for two cases that [can't be](#what-no-fix-can-reach). The table has the first fixes, and [the marks](#marks-and-supports) replaced two of them.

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

## Marks and supports

The first fixes left three holes, since they looked and then wrote.

- A run was interrupted, and the game then deleted an object, before the run had or after it was back. The repeat created it again, with its gold.
- A sale or a deletion between the last look and the write was overlooked.
- A second tester sold a rack that had just been put back, while 150,000 other roots were created. Its old part was hung on it, since only the parents that stay were read again.

**Fix.** The regions judge all three. A rollback's deletion names the objects that it will put back, and their records get a *mark*, which the next creation ends. Such an object is created only on that mark.
An object that the plan found missing is created only if no import has done so since the first run read the world, and its record then outlasts a deletion. A part's creation names the stakes of all that it is to hang from, and the area.
So the notes of owed ids in the plan's file are gone, and so are the order of deletions by value and both second readings.

| option | verdict, on paper |
| --- | --- |
| `MissingSince` with a stamp for each owed id | A deleted object's record goes after eleven minutes, and a repeat can come days later |
| Note in the plan's file what has been created | What was in flight at the interruption stays in doubt |
| Claim each missing id first, by a write of its own | No record would stay once a rollback ends. But it doubles the writes, and needs a change that is refused and yet has an effect |
| **Marks that stay** | Exact at any age |

No one region decides two parcels that overlap, so no proviso can cover a sale of land. The rollback looks again after it has set its parcels, and frees its own where a newer one overlaps. The buyer can be refused for those few round trips, and a run that is killed just then leaves both parcels.

**Tests.** `a_repeat_does_not_refill_what_the_game_has_deleted_before_or_after_the_first_run_reached_it`, and the last two in `region/tests/stored_things.rs`. The second look at parcels has no test of its own.

**Cost.** A record of some 200 bytes stays for good for each object that a rollback has found missing and that is later deleted, and for each that an abandoned rollback has deleted. A part's creation takes 4 bytes for each ancestor. A missing parcel costs one more reading of the world.

## What no fix can reach

- A file that 0.3.0 salvaged can't show that it lacks an object that is newer than all of its own. It has the very bytes of an export that was taken just before that object was created, and deleting what is newer than the file is what a rollback is for. The object is listed first, and the changelog says to make such files again.
- 0.1.0's `export` sends a Hello with no features, and scans. So may a service that follows 0.3.0's guide to the protocol, and it must be answered. The server does send the gold, and that program drops it.

## A repeat gave back a parcel that the game had freed

A second model tester killed a rollback after it had set a parcel, freed that parcel, and ran the command again, which set it again. The ruling's proviso had the repeat's own reading of the world.
It now has the first run's, from the saved plan, and the command names the parcel as skipped. That costs nothing. The test is `a_repeat_sets_a_missing_parcel_unless_the_game_has_freed_it_since_the_first_run_set_it`.
