# Seeds that are known to fail, and bugs that are planted

The choice below was a mistake, and [has been undone](bugs/t1-failing-seeds-were-swapped.md): no seed is replaced any more. What it says of planted bugs still holds.

## Problem

Seeds that still failed were named only in prose, or not at all, and one test passed by ignoring the promise that two of its seeds broke. Nobody would have noticed one of them getting worse.
An outside review also planted twelve bugs, and three got past the tests.

## Options

| option | why not |
| --- | --- |
| Leave failing seeds out of the tests | That is how they went out of sight |
| Let the tests fail until all are fixed | A test that always fails hides the next failure |
| List them, and drop each when it passes | Almost any change to the servers alters what a seed does. A seed that passes proves no cure |
| **List them, and find each a new seed when it passes** | Chosen |

## Choice

[known-failures.txt](../proof/simulator/tests/known-failures.txt) has each seed with its flags and the promises that it breaks. A test fails when one passes or breaks others.
`simulate --refresh-known-failures` then searches onward from that seed for another that breaks the same promises. It can't tell whether the cause is the same. The tests of the first seeds leave out only those that are listed.

We looked for the seeds that the journal had named. Eleven runs still failed at once, and are listed. Others had come to pass with no cure that we know of, among them `2000000001075`, `1006292 --overload` and `110018339`. Other seeds in the list miss deadlines in the same ways, but we didn't trace their causes. The 44 of 2,500 seeds with distant players had never been named, so that sweep was run again, and all 60 that fail in it now are listed.
The checker has become stricter since, and the servers have changed, so the two counts can't be compared.

Two lines were edited, since none of the next 2,000 seeds failed in the same way. `473 --overload` no longer has its `near_pause`. `113013094 --links internet` passes with no known cure, and the same seed with `--links 120` stays listed.

At 645b8b7, 35 lines no longer failed as they said. Searching onward from each would have taken hours, so each was replaced by a seed with the same flags and symptoms from a large sweep. `473 --overload` has its `near_pause` again.
None of the 9,600 seeds from `1000000003283` failed at all, so a seed with groups that is `late` stands in for that one.

With the new balancer, at 67a703c, 55 lines no longer failed as they said. Each was again replaced by a seed with the same flags and symptoms from a sweep, and four that now fail in another way are listed as well.
There were three exceptions. Only one of 9,800 seeds with `--links 120` failed, so two seeds with `--links internet` stand in for the others. And none of 4,900 seeds with `--overload` was both `stale` and paused, so `473` is listed with its pause alone.
Of those 4,900, from seed 500 on, 239 missed a deadline, nearly all by a pause of near objects. The list has only a sample of them.

**New planted bugs are patches**, in `proof/simulator/planted-bugs`, so that the servers' code has no more hooks for them. `scripts/plant` applies each, and makes sure that the tests which it names fail.
That takes too long for every check, so `scripts/check` only makes sure that the patches still apply.

## Evidence

`scripts/plant` catches all eight. Where the test is one of seeds, this is how many of them failed.

| planted bug | seeds that fail |
| --- | --- |
| Every attachment in place is refused | 41 of 100 with groups |
| Every claim is refused | 60 of 100 with features |
| A rider is refused a vehicle on its own layer | 10 of 60 hostile |
| A former holder emits | 59 of 100 with features, and 48 of 60 hostile |
| A player boards a hidden object | 26 of 60 hostile |
| The cap on carried objects is not enforced | 15 of 60 hostile |
| A refusal shows a hidden object | 13 of 60 tests of secrecy |
| A census leaves out attached records | None of 100 with groups, and 1 of 60 hostile. That is too thin, so `region` now has a scripted test for it |

## Finding rare causes sooner

About one fresh seed in a thousand fails without `--overload`, so a sweep finds few causes for its CPU. The tests have over 3,000 seeds, and any change to the servers deals them afresh.

A sweep finds near misses too if `RECOVERY` in the checker's `normal.rs` is lowered for its excuses, to 2.5 or 3 s. That is a trial, and never committed. The busy docks, from seed 5400000000 with `--hostile`, have the most faults for their CPU.

| the servers | fresh seeds | failed |
| --- | --- | --- |
| before the fixes below | 2,300: 1,700 hostile, and 600 with groups and distant players. 700 had the lower limit | 3 by the real limits, and 1 more by the lower one |
| after | 2,400: 2,000 hostile, 300 with groups and 100 with rules. All had a lower limit | none |

One was [a slow election](bugs/d3-overload-freezes-near-objects.md#an-election-among-three-slow-servers), and two were [false alarms](test-changes.md#two-false-alarms-of-the-checker-and-one-excuse-fewer). Such small counts show a lower rate only weakly.
