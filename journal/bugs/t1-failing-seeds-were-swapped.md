# T1. Failing seeds were swapped, and not fixed

State: partly fixed.

**How it showed.** `known-failures.txt` kept 38 of its first 99 seeds. Another 1,293 late seeds were in a list that no test ran.

**Cause.** Almost any change to the servers alters what a seed does. The test then failed, and `simulate --refresh-known-failures` put another seed in the place of each.

**Fix.** That flag is gone. [late-seeds.txt](../../proof/simulator/tests/late-seeds.txt) has all 2,108 seeds that either list ever held, including those that had been swapped out, and a test runs them all. A few have been added. `12 --overload` passed at d486b28, where its longest pause was 3.8 s. With the fixes that has been anywhere from 4.3 to 10.5 s. It is now 8.4 s, and the limit is 5.
`30 --overload` passed at b494d73 with 4.9 s, and now pauses for 5.2 s. It is a crash during a squeeze, which [we tried and failed to mend](d3-overload-freezes-near-objects.md). The servers are no worse on the whole: of the first 500 seeds with `--overload`, 15 missed a deadline at d486b28, and 15 at b494d73.
Each must keep every promise, unless [known-failures.txt](../../proof/simulator/tests/known-failures.txt) names the deadlines that it misses and the open bug behind them. No line can excuse anything graver than a missed deadline.
The test also fails when a listed seed passes, so no excuse outlives its use. Whether a bug is gone is decided by that bug's own scripted test, which is marked as expected to fail.

**Tests.** `every_seed_that_was_late_passes_or_fails_as_it_is_known_to` and `every_known_failure_is_run_and_is_tied_to_a_known_issue`, in `proof/simulator/tests/seeds.rs`.

**Cost.** The tests take about 30 minutes more of one core.

**What is left.** Some seeds still miss a deadline, and known-failures.txt names the open bug behind each.

## Why seeds were late

These were traced at 851f27f, from their records and logs, and where need be from each answer that a gateway got. Most take another course on later servers. A seed with no flags here has `--hostile --links internet`.

| cause | seeds |
| --- | --- |
| A distant writer's attachment made a visit in vain, since the parent crossed a border or was deleted just then ([D2](d2-mutual-attachments.md), open). | 55002669; 2000022003401, 2000022004750 and 2000022004760 with `--links internet`; `2000056002106 --links 120`; 42000299 at 0cbc9d81 |
| A distant player's changes gathered while its connection opened. Among them were attachments and border crossings of one object, which [are made in turn](queue-of-attachments.md). | 34000169, 50003213, 50041673, 50100875, 55000972 |
| A parent was summoned and then deleted. Its id's next creation waited 160 ms for a child that would never come ([D2](d2-mutual-attachments.md), fixed). | `9451685 --hostile` |
| A rider's view was opened at the wrong place, since an answer outranked what the last view had seen ([D10](d10-misses-as-moves-coincide.md), fixed). | 55001087, 55001452 |
| A rider's vehicle jumped again before the new view had written a frame (D10, fixed). | 55002405, 50100673 |
| A viewer's frame fell due just as its avatar left a hidden vehicle for one in another region. That frame was skipped, and the next came a tick later (D10, fixed). | `2000056002832 --links 120` |
| A distant player claimed an object just as its avatar jumped and its connection moved. The claim was made only when it was sent again ([D15](d15-claim-waits-for-a-moving-connection.md), fixed). | 55001413 |
| A near and a distant writer moved one object in and out of sight by turns. Each of the distant one's places was replaced before a frame could show it ([D5](d5-edge-of-sight.md), open). | `112104693 --links internet` |

One more is tied only by its look. In 55002518, a subscriber had an object from outside its area for the 1 ms between two frames that were sent together, as in [D13](d13-parent-outlasts-child-by-a-frame.md). It passes since that was fixed.

### Later seeds

These were traced from their records and logs, at b03d9c58 or on the first servers that showed them. Again, a seed with no flags has `--hostile --links internet`.

| cause | seeds |
| --- | --- |
| A distant player's changes gathered while its connection opened, and its attachments [were made in turn](queue-of-attachments.md). | 263007030, 263007671, 400000895, 400042973, 5400010259 |
| One distant writer sent several attachments or border crossings of one object within 150 ms, which were made in turn too. | 263007812, 400000635 |
| The new parent was deleted or crossed a border just as its child came ([D2](d2-mutual-attachments.md), open). | `2000260001847 --links 120`, 400000477 |
| A player boarded something that it didn't see, just as its connection moved. The old server got no answer from the view, so the later changes waited until they were sent again ([D15](d15-claim-waits-for-a-moving-connection.md), fixed). | 263007097 |
| A near and a distant writer moved one object in and out of an area by turns ([D5](d5-edge-of-sight.md), open). | 400042753 |
| A viewer with a low budget waited its turn for the changes of a writer that had stalled ([D19](d19-low-budget-after-a-stalled-writer.md), open). | `400000964 --hostile` |
| A region changed owner while a mirror was being sent it in slices ([D10](d10-misses-as-moves-coincide.md#a-region-that-changes-owner-in-a-drain-fixed), open). | `9244227 --hostile` |

The rest are tied only by their look.

- Five seeds were late until about 10 s after a server had been found slow and called back, as in [H29](h29-recalled-server-feeds-nobody.md). They are 5400017546, and with `--hostile` alone 5400015447, 5400018379, 5400019509 and 5400031336. All pass now.
- In 5400020546, 5400041498 and `5400030819 --hostile`, a region committed nothing for 5 to 6 s after several disks had been slow, though they were well again. They were late by 0.1 to 0.7 s. In the first two, two of the region's own servers
  had been found slow, so this looks like [the relief of two slow servers](d3-overload-freezes-near-objects.md) outlasting its cause. We didn't find the rule at fault, and no fix was tried.
- `400050763 --hostile` is some 70 ms late just after the second of two slow disks has been found out. In `5400052324 --hostile`, three servers are found slow within 2 s, and changes wait until 6 s after the disks are well.
  In `5400039726 --hostile`, three such servers rest for 30 s, and one region's copies are back in their places under a second after the simulator's limit, which no client notices. We count all three under D3.
  The last two were in an expected failure in `seeds.rs`, [until their courses changed](../parents-and-children.md#seeds-whose-course-changed).
- In `400030470 --tumble` and `400030935 --tumble`, one attachment took about 150 ms while several objects were being hung on each other, as in [D2](d2-mutual-attachments.md). They were 10 ms late at most.
