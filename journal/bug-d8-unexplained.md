# D8. Things that were seen and never explained

State: partly fixed.

## `lost` in the histories that b2a2ed5 recorded: a false alarm

When an object is attached or detached where it stands, its change doesn't name its new pose. Today's checker takes that pose from the history's `.states` logs, and then checks it by its own arithmetic.
The bench of b2a2ed5 wrote no such logs, so today's checker has no pose for those versions, and takes every later state of the object for a wrong one.

    meridian bench churn --scale 0.05 --witnesses all --servers 6 --links internet --faults kill --seconds 30 --seed 26002 --record run

| servers and bench | checker | `lost` | `wrong_state` | `flicker` |
| --- | --- | --- | --- | --- |
| b2a2ed5 | b2a2ed5 | 0 | 0 | 0 |
| b2a2ed5 | d486b28 | 11 | 14,088 | 1 |
| 80d45f4 | 80d45f4 | 0 | 0 | 0 |
| the same run, with its `.states` logs deleted | 80d45f4 | 4 | 9,793 | 1 |

The second and the last row report the same first lost objects at the same versions, and the very same leave. In each the version is stored, and only its content is said to differ. So nothing was lost.

## 31,500 `lost` in a concert that never settled: not proved either way

That world was read back one region at a time while 5 million changes were still under way. An object that crosses from an unread region into one that has been read is then in no scan.
That false alarm [has been produced on purpose](past-runs.md), and the bench now says when a world had not settled. That run can't be checked again.

## Not yet looked into

The audit's silences at shutdown, [handovers of 17 s](planned-moves.md), and [377 views that were opened in an idle minute](overload-rules.md#results). No way to repeat them is known, so none has a test.
