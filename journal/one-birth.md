# One birth for every record

## Problem

An outside review made two regions own one id, in 94 tries of 94, and nothing reported it. These were its steps:

1. Delete an object. Its region hands the record to the id's home, and stops before it has sent its report of that handoff.
2. Wait past the retry limit, so that the home forgets the id.
3. Create the id again as a child of an object in a third region.
4. Bring the first region back. Its old report says that the record went to the home.

A home keeps the newest report, by version. A plain creation started above the id's forgotten versions. But a child was created only once its empty record had reached its parent, so that record left
home at version 0. The old report overruled the home's pointer. The home then took "it is here" with no record to mean "unused", and let the id be created again.

`region/tests/one_owner.rs` has those steps, and a variant in which the old report leads the home to the wrong region. Both fail on b2a2ed5.

## Options

These were weighed on paper.

| option | verdict |
| --- | --- |
| Raise the version in the child's path too | It mends this case, and leaves two ways to be born. |
| A separate number for each life | A home that has forgotten an id can't count its lives. It would need a number above all that it has forgotten, which is what it already keeps for versions. |
| Order pointers by the stamp of the handoff | It would delete the count of handoffs too. But safety would then rest on the servers' logical clocks, which the region's models can't check. |
| **A record starts above all earlier lives at the moment that it exists** | Chosen. `Forest::open` is the only function that begins a record, and its first version serves as the number of its life. |

There is a second, independent defence: a home ignores any report that a record went to the home itself. The record travels ahead of that report on the same channel, so the report is never news.
An id now looks unused only if its home has neither record nor pointer, whatever order the reports come in.

## If two records do meet

A world that b2a2ed5 wrote may already have two records for one id. That release dropped one when they met, or even a whole group. Now one record goes on, at a version above both, and the other
is kept in the region's state for good. The rest of its group is admitted. The owner logs the record in full, `meridian status` lists the region, and an alert fires.

Nothing finds two records that never meet. A scan of every region would, and a census could be made to.

## Wrong guesses

- We first meant to let `expected_version` 0 match any deleted id, since an empty record is no longer at version 0. That would have changed the protocol for no user's benefit, so a record has a flag instead.
- That flag made each record 8 bytes larger, which the fuzzer's bound on memory caught. A login now takes 8 fewer.
