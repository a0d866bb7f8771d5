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

**What is left.** Twelve of the seeds still miss a deadline. Most were traced to their bugs, but three are tied only by their records.
In `9451685 --hostile`, an object is deleted, created again and moved over a border at once, and is 1 ms late. In `2000022004760 --links internet`, a distant player's boarding takes 331 ms.
In `112104693 --links internet`, a near and a distant writer move one object by turns at the edge of sight, which the checker doesn't count as skewed.
