# D130. Short ticks and early turns ate low budgets

**State:** fixed. It came with the fix of [D30](d30-no-time-to-spare.md), and was in no release.

**Found by** a model tester who tried to break that fix.

**How it showed.** At 120 ms and 4,000 bytes a second, a viewer's oldest state went from 0.2 to 7.5 s. With attachments in sight, a budget of 1,000 was sent 1,446.

**Cause.** A viewer that can't pay for all that it is owed gets only its nearest objects promptly. The rest wait for as long as the budget stretches the promise. Three things tipped it over, and a fourth broke the budget.

- One frame could spend a tick and a half of the budget. With a tick of 40 ms, that was too little for a game's moves, which come together every 100 ms.
- Every turn was charged for an envelope, even if no frame was sent. At 25 turns a second, that is 1,600 bytes.
- The frames that buy a step to spare were sent whatever they took from updates.
- An early turn asked only whether the viewer was throttled. One that is in debt for envelopes alone is not.

**Fix.** A frame may spend 150 ms of the budget, whatever the tick. A turn with no frame is free. Below 32 kB a second, the tick is that of 0.2.0. On a lowered budget, an early turn needs a quarter of a second's savings.

**Tests.** `a_short_tick_rations_nothing_that_the_budget_can_pay_for`, `a_turn_without_a_frame_costs_no_budget` and `early_turns_stay_within_a_low_budget`, in `crates/view/tests/view`. `a_low_budget_is_not_spent_on_time_to_spare`, in `session/src/tick.rs`.

**On real processes.** One server had 60 walkers, and TypeScript players 120 ms away. Each figure is the oldest state in one run on a busy machine, in milliseconds. Bytes were not counted there.

| budget, in bytes a second | 0.2.0 | 884e1b1f | fixed |
| --- | --- | --- | --- |
| 4,000 | 573 | 7,444 | 552 |
| 5,000 | 412 | 5,977 | 179 |
| 7,000 | 250 | 245 | 167 |

**Cost.** Below 32 kB a second, a distant viewer's enters and leaves have no step to spare, as in 0.2.0. Once it has no savings, it also sees an attachment only at its usual turn.
