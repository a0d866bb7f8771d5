# A faster tick

## Problem

An object that was moved 30 times a second was seen 10 times a second, however near it was.

## Design

A distant viewer already had a shorter tick, which its session chose and the planner weighed. So a wish is one more bound on that number, and neither `view` nor the planner has changed. A viewer that asks for nothing costs one comparison in each review.

| choice | why |
| --- | --- |
| A rate is rounded up to whole steps, so 30 gives 50 | Whoever asks for 30 should not get 25. A cap is rounded down |
| A rate over the cap is cut, and not refused | `SetBudget` has no answer, and one build of a game should run on any cluster |
| The default cap is 50 | Such a viewer takes four seats, so a crowd of them gets helpers or is refused, as a larger crowd would be |

With an object that moved every 10 ms, viewers that asked for 0, 25 and 50 got 10, 25 and 50 updates a second. That was so in the simulator, and through the TypeScript SDK on three servers. A crowd in which everyone asks has not been measured.
