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
That false alarm [has been produced on purpose](../past-runs.md), and the bench now says when a world had not settled. That run can't be checked again.

## 377 views opened in an idle minute: not repeated

    meridian bench city --side 4 --scale 0.5 --servers 4 --seconds 30 --idle-seconds 60 --seed 20270111

This is [the old run](../overload-rules.md#results) at half its size, to fit four cores. No view was opened in the idle minute, and none was shed. The balancer of the old run has since been replaced, and its metrics were not kept.

## Handovers of 17 s: slow disks make them 9 s

We restarted two of four servers with SIGTERM while every disk was held to 12 operations a second. Each took 9 s to hand its four regions over, and no transfer was abandoned.
Slow disks count as load, so every timeout was stretched eight times, and with it the pauses that pace a handover. The regions are served meanwhile.
[The old run](../planned-moves.md) shared its disk with builds, and had the old way of changing leaders. We could not make a handover take 17 s.

## The audit's silences at shutdown: not proved either way

[They came](../independent-check.md) while the audit was ending its sessions, and every server lost touch with every other at the same moment. The links between those servers pass through the audit's own process, on the threads that close all its clients' connections at once.
So a stall of the audit would explain them, and no fault of one server would. They were seen with 900 fans or more, and we had too few cores to run that again.

None of these three can be repeated, so none has a test.

## Misses 7 s after a one-way partition has healed: probably a want of cores

In [the fourth check](../check-of-promises.md#what-the-fourth-check-found), players who were 120 ms away saw changes up to 33 ms late, at the same moment in two runs of one seed. Five servers and 240 clients shared four cores, which were full just then.
To see whether that was the cause, we ran that seed once more on 48079355 with twelve cores. They were never full, and no deadline was missed.

That is one run, and we haven't found what work fills the cores at that moment. So the promise still counts as broken. [A story](../stories-of-open-bugs.md) in `healing.rs` shows such misses on busy servers, and is expected to fail.
