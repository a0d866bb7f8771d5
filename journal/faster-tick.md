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

**The mover sets a limit too.** A writer has one batch in flight for each object, and a near writer's moves wait up to a step for a packet. So in the simulator, on three servers, a service's ball was often seen only 25 times a second, however fast the disks were. The moves of a client that asks for 25 or more now never wait. A service without a view can't ask.

With such a mover and fast disks, simulated viewers that ask for 0, 25 and 50 get 10, 25 and 50 frames a second. One run through the TypeScript SDK on three servers gave the same. A crowd in which everyone asks has not been measured.
