# Overdue beats

## Problem

The view counted steps, and that count was also its clock. So a late step faked the steps that it had missed, and the view had [a second clock](no-cliff.md#late-steps-stay-short) for turns.
How many beats a step served was guessed from the last load, with three rules to correct the guess.

## The design

1. **Each step of the view serves one beat's viewers**, and none is faked. Beats go in order, so the next is the most overdue, and no row is parted. (`node/src/arrears.rs`)
2. **Missed beats follow at once, until the step is 20 ms old by the clock.** The rest follow in the next steps.
3. **At a load of 100 they are lost**, and every turn comes later. Steps that are over 0.8 s apart still serve more than one.
4. **A crowd's turn makes up for three ticks at most**, as it did before. Beyond that its distant objects give way. [Less was tried](#what-failed). Late turns no longer make a viewer pass for uncrowded, which had it sent everything. Budgets, sweeps and all laps outside a crowd go by real time. (`view/src/ration/time.rs`)
5. **A short server's clients follow their views at once**, and not after 0.5 s.

`Portion`, `Lap`, `owed_beats`, `was_step_slow`, `put_turns_off`, `slowdown_of_clock`, the empty steps and the views' own definition of rounds are gone. The view still counts the steps that it has lost, for its rations alone.

**A due time for each neighbourhood was not built.** A viewer that has just sat down, or has lacked credit, has another due time than its district. It would open the district's turn alone, and the rest would be served as guests and lose their lists.
So one beat is the least that a step serves, however long it takes.

## Trials in the simulator

It charges every frame the same, so it can't show the fourth rule. A test counts that rule's bytes. The cells are means in ms: the pause of near objects in 18 cities, and state age at p99.9 in 12.

| | all at 12% | two at 2% | all at 20%, and a crash | age at 110% | at 90% | at 60% |
| --- | --- | --- | --- | --- | --- | --- |
| a11ccadf | 4,257 | 3,315 | 6,395 | 215 | 355 | 622 |
| rules 1 to 4, with one beat however far apart steps are | 4,223 | 3,392 | 7,305 | 208 | 438 | 632 |
| and beats are made up at any load | 4,338 | 3,403 | 7,159 | 186 | 436 | 663 |
| or frames may take as long as the views were idle | 4,580 | 3,399 | 7,071 | 204 | 346 | 618 |
| or the front isn't told how long a lap takes | 4,412 | 3,392 | 7,371 | 204 | 441 | 633 |

Making beats up at any load is simpler, and no worse here. It was left out because quick views would hand a slow front a whole tick at once, which [once set off rationing](no-cliff.md#late-steps-stay-short).

The second row failed 11 of the 1,500 seeds from `964000000 --overload`, and a11ccadf failed 8. In one that we traced, a new mirror's feeds put steps over a second apart, so five steps took 6 s. Hence the longest wait.
**It was chosen on these 47 hard seeds**, on which a11ccadf pauses for 4,323 ms on average, and 12 times for over 5 s.

| each viewer has a turn within | 1 s | 1.5 s | 2 s | 3 s | **4 s** |
| --- | --- | --- | --- | --- | --- |
| the mean pause, in ms | 4,719 | 4,531 | 4,410 | 4,273 | 4,115 |
| seeds over 5 s | 17 | 13 | 11 | 11 | 10 |

**So more frames make a deep squeeze worse.** They take the CPU that a change needs on its way to them, and no order of the viewers mends [D3](bugs/d3-overload-freezes-near-objects.md).

**The fifth rule.** After the others, `such_a_server_has_caught_up_or_been_found_slow_within_4_s` failed. That server's load rose from 130 to 340 once six of its nine views had left. Their frames now came ten times a second, and its front had to relay them.
With the rule, each of that story's eight cities is relieved sooner, that one after 3.6 s and not 4.6. One is found slow, where three were. It has not been measured on real processes.

## On real processes

Single runs with `--tls`, on 32 threads of an EPYC, with seeds from 964000001. Most are of builds from before the fifth rule and the 4 s. In all, a crowd's turn made up for a tick and a half at most. **Other work disturbed several, and none has a run of a11ccadf beside it.**

| run | misses | other figures | cores that other work took |
| --- | --- | --- | --- |
| `city --servers 16 --links 120 --faults hiccups` | 83,000, and invalid | None in its last 18 s | 3.1 |
| the same | 253,000 | All within 2 s, in which the shared disk stalled for 280 ms | 1.0 |
| the same | **0** | State age is 201 ms at p99.9 | 1.0 |
| `city --servers 16 --faults mixed` | **0** | The longest of six troubles is 1.5 s | 0 |
| `concert --servers 8 --wobble 20 --faults kill-crowd` | 1, at the edge of sight | Troubles of 3.2 and 3.5 s, on 14.8 cores | 1.1 |
| the same, with all five rules | 347 | 4.5 and 4.8 s | 3.6 |
| the same | 194,000 | 4.0 and 5.5 s | 4.8 |
| `concert --servers 8 --wobble 20 --faults squeeze:0.25:12` | 16,400, of which 13,900 came before the squeeze | Near objects paused for 2.7 s. **Recovery took 8.1 s** | 3.8 |

**So a crowd's failover is no shorter.** `crowd-still`, the steady concert and the check of promises' `squeezed` were not run.

## What failed

**Distant objects that give way as soon as the nearest are late**, which is at a tick and a half. The one quiet failover was no shorter for it. In the last, 99% of the misses were stale states, and the worst were distant objects that came 2.5 s after their changes.
Once the hand has fallen behind, they are late for a whole lap more. So the bound went back to three ticks, and a turn's cost still grows up to there. **That build has not run on real processes.**

## The 4 s "for the viewer's turn"

[The first run with seats](the-full-size-with-seats.md) had those on server 8, whose load was 63 to 99 until the last two seconds of the worst. So it neither put turns off nor slowed distant objects.
Its viewers did have frames: one got a change from 139.65 s at 143.96, and one from 140.37 s only at 145.62. Outside a crowd and an overload, only a low budget has a frame leave an update out.
The two worst witnesses' bots ran on another machine, which lost 43% of its CPU, and whose network was full. **So by elimination, [the pacer](pacing.md) had cut those clients' budgets**, which keeps the nearest 24 objects in every frame.
The bench counts all that follows the feed as the viewer's turn. The run has no record of budgets, so we can't say whether the server's own stalls were also taken for the clients'.

## What it costs

On a server that loses beats, whatever the view times in steps takes longer in proportion. A parent then waits over 3 s for a lost child, and events are kept for over a second. That used to begin only at a third of the pace.

## Not done

Haste is as it was. A commit's stamp doesn't say how long a change waited for a new owner, so it can't replace that. [D19](bugs/d19-low-budget-after-a-stalled-writer.md) was not tried.
