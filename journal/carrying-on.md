# A planned change of owner sends no snapshots

## Problem

A feed began with a snapshot, whoever the last owner was. For the concert's region that is 70,000 objects for each of
eight servers. Timing each part of their steps, as a killed owner came back and took its region again, showed the owner's thread held
for 80 ms and every front for 50. That is most of the slack, at a moment that no fault excuses.

## Options

| design | |
| --- | --- |
| Encode each object once for all subscribers | Not built. It would shorten the owner's part, but not the mirrors'. |
| Leave a large region with its stand-in | Not built. A drain must still move it, and the planner would no longer know where the load is. |
| Send only what has changed since each mirror's stamp | Not built. Records would need stamps, and deletions graves. |
| **Carry on from the old owner's last stamp** | A leader hands over only when all its entries are committed, so its successor starts just where it stopped. |

## Choice

The last (eb3e6b4). The old owner signs off with its stamp. The new one's first page names the stamp that it follows, and the revision of the
interest that it was made for. A mirror that has exactly those goes on. Any other treats the page as a gap, and subscribes afresh, so a lost sign-off costs time
and nothing else. An owner that was elected after a failure still sends snapshots, since its mirrors are rarely level with it. ([Since changed](failover.md).)

In `simulate 9200000 --count 6000`, with all its faults, mirrors took 33,499 such pages and refused 444.

## Wrong guesses

- A delivery's revision seemed to say what its pages were made for. But a region can be given up between a page and a change of
  interest in the same delivery. A snapshot would have mended that, and carrying on would not. Each page now has its own.
- We expected this to make the concert's `--faults kill` clean. It did not: as the server came back, on a machine that was already full,
  the owner's thread was held for 200 ms. We infer that it was making the server's copy of the region.
