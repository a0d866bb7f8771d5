# T1. Failing seeds were swapped, and not fixed

State: partly fixed.

**How it showed.** `known-failures.txt` kept 38 of its first 99 seeds. Another 1,293 late seeds were in a list that no test ran.

**Cause.** Almost any change to the servers alters what a seed does. The test then failed, and `simulate --refresh-known-failures` put another seed in the place of each.

**Fix.** That flag is gone. [late-seeds.txt](../proof/simulator/tests/late-seeds.txt) has all 2,108 seeds that either list ever held, including those that had been swapped out, and a test runs them all. A few have been added. `12 --overload` passed at d486b28, where its longest pause was 3.8 s. With the fixes that has been anywhere from 4.3 to 10.5 s. It is now 8.4 s, and the limit is 5.
`30 --overload` passed at b494d73 with 4.9 s, and now pauses for 5.2 s. It is a crash during a squeeze, which [we tried and failed to mend](bug-d3-overload-freezes-near-objects.md). The servers are no worse on the whole: of the first 500 seeds with `--overload`, 15 missed a deadline at d486b28, and 15 at b494d73.
Each must keep every promise, unless [known-failures.txt](../proof/simulator/tests/known-failures.txt) names the deadlines that it misses and the open bug behind them. No line can excuse anything graver than a missed deadline.
The test also fails when a listed seed passes, so no excuse outlives its use. Whether a bug is gone is decided by that bug's own scripted test, which is marked as expected to fail.

**Tests.** `every_seed_that_was_late_passes_or_fails_as_it_is_known_to` and `every_known_failure_is_run_and_is_tied_to_a_known_issue`, in `proof/simulator/tests/seeds.rs`.

**Cost.** The tests take about 30 minutes more of one core.

**What is left.** Some seeds still miss a deadline, and known-failures.txt names the open bug behind each.

## Why seeds were late

These were traced at 851f27f, from their records and logs, and where need be from each answer that a gateway got. Most take another course on later servers. A seed with no flags here has `--hostile --links internet`.

| cause | seeds |
| --- | --- |
| A distant writer's attachment made a visit in vain, since the parent crossed a border or was deleted just then ([D2](bug-d2-mutual-attachments.md), open). | 55002669; 2000022003401, 2000022004750 and 2000022004760 with `--links internet`; `2000056002106 --links 120`; 42000299 at 0cbc9d81 |
| A distant player's changes gathered while its connection opened. Among them were attachments and border crossings of one object, which [are made in turn](bug-queue-of-attachments.md). | 34000169, 50003213, 50041673, 50100875, 55000972 |
| A parent was summoned and then deleted. Its id's next creation waited 160 ms for a child that would never come ([D2](bug-d2-mutual-attachments.md), fixed). | `9451685 --hostile` |
| A rider's view was opened at the wrong place, since an answer outranked what the last view had seen ([D10](bug-d10-misses-as-moves-coincide.md), fixed). | 55001087, 55001452 |
| A rider's vehicle jumped again before the new view had written a frame (D10, fixed). | 55002405, 50100673 |
| A viewer's frame fell due just as its avatar left a hidden vehicle for one in another region. That frame was skipped, and the next came a tick later (D10, fixed). | `2000056002832 --links 120` |
| A distant player claimed an object just as its avatar jumped and its connection moved. The claim was made only when it was sent again ([D15](bug-d15-claim-waits-for-a-moving-connection.md), fixed). | 55001413 |
| A near and a distant writer moved one object in and out of sight by turns. Each of the distant one's places was replaced before a frame could show it ([D5](bug-d5-edge-of-sight.md), open). | `112104693 --links internet` |

One more is tied only by its look. In 55002518, a subscriber had an object from outside its area for the 1 ms between two frames that were sent together, as in [D13](bug-d13-parent-outlasts-child-by-a-frame.md). It passes since that was fixed.
