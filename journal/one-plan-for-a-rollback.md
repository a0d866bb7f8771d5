# One plan for a rollback

## Problem

A check of 0.3.0 found [eight ways](bugs/l300-a-rollback-destroys-what-it-was-not-asked-to.md) in which `import --replace` destroyed something and said nothing. Its decisions were spread over fourteen sets of ids in three files. The dry run printed some of those sets, the real run others, and nothing outlived the process.

## The design

`planner::plan` is a function of the file, the world and the scope. It drafts the steps, spares whatever they put in doubt, and drafts them again until nothing is. Doubt spreads in one place, to the parts that an object has in the world and in the file. Both runs print the result, and nothing else decides.

The same function finishes a plan. Given an earlier plan, it takes that for its filter: an object is in scope if it has a step there, and still has the same life, owner, layer, and private and reserved values. A missing object that the earlier run was to put back is *owed*, and no doubt keeps it from being created, if [its region confirms](bugs/l330-six-faults-of-the-new-rollback.md#marks-and-supports) that a rollback deleted it. Every real run goes that way, since it plans by the world as it was at its start, and narrows that plan by a second reading once the file has come. So the path of a repeat is not a rare one.

A region checks the same values as it deletes (`Proviso::Untraded`). A checksum stands for them, since a group's private properties can come to 1.5 MB.

## Finishing after an interruption

| option | verdict |
| --- | --- |
| Plan afresh, as 0.3.0 did | An object that passed the filter only in the world passes no longer once it is deleted. It stayed deleted |
| Put back in one step, with a creation that replaces | There would be nothing to save. But a group crosses regions, and its ids have other homes, so this is a deal of up to 384 parts |
| Save the changes, and send them again | It deletes what has been put back and sold since, or a new object that has a deleted one's id |
| Save each object's version, and spare any that differs | Fetching a tram detaches its seats, which takes a version. A repeat would take them for somebody's edits |
| **Save the plan, and plan what is left of it** | Chosen |

## Where the plan is kept

The world would be best, but has no place for it. The file's folder comes first, since a container's volume outlasts it. A pipe or a read-only folder falls back to the user's folder for state. `TMPDIR` is neither durable nor private. If the plan is lost all the same, a filtered run names the file's missing objects.

A world has no id that a client can learn. So a plan names the config and the servers' addresses, and a world that is created anew at the same addresses is taken for the old one. The plan then deletes only objects of the same life, and says that it is finishing an earlier plan.

## What is in doubt

| question | answer |
| --- | --- |
| Was an object a party to a deal? | An outcome has only a checksum of its ids, and lasts an hour. But no player can set a private or reserved value, so a difference in those is the game's doing. A deal that changes only a value that any player could have changed is still rolled back, and the plan lists that object |
| Was it brought in, if the file has one area? | The header has the newest `created` in all of the world. The export's time of day would have needed a clock |
| A part that the filter leaves out? | It is deleted and created with its thing if it is unchanged, which changes nothing about it. Otherwise the thing stays. Hanging it again afterwards would need a second kind of owed step |
| Junk on a spared object? | It is spared too, which reverses [an earlier choice](fair-rollback.md). A filter that the object doesn't pass still reaches it |

## What failed

The first draft narrowed a plan by ids alone, and forgot why a sold part had been let go. It then spared the whole house. The property test allowed that, as the house was named. It now demands that all is left of a plan that hasn't begun.
