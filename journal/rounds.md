# Rounds

## Problem

[D3](bugs/d3-overload-freezes-near-objects.md): near objects paused for over 5 s in about 3.5% of fresh `--overload` seeds, and several kept seeds passed by milliseconds.
[Earlier attempts](sudden-squeezes.md) added a rule for each seed, and gained nothing on fresh ones.

## How we knew

We logged what each turn of each simulated thread was charged for: `MERIDIAN_LOG=bill=trace simulate SEED --overload`. With an eighth of its CPU a server has about 50 ms a second, and spent them so:

| work | ms | how often |
| --- | --- | --- |
| a frame for every viewer, written and sent | 25 | in every step, which then took over a second, as did each hop of a moving view |
| a message to every viewer, with no frame | 12 | to call spares off, at each doubling of the patience, for credit, and for answers |
| greeting every viewer's spare | 100 | once, in the first second |
| one second of moves that were not merged | 29 | until credit began |
| committing every moving object once | 12 | at every step, since each gave credit |

So most of the first seconds went on work that moved no object. On a very slow server the host had a third of the CPU, and each of its turns brought more entries than the last.

## The design

1. **One policy.** `balancer/src/overload.rs` works out, once a step, what gives way, how long a round is, how far apart steps are, and what silence clients bear.
2. **One warning.** The first step that is a tick late reads nothing. It tells every client to be patient and to merge its moves, in one message.
3. **Rounds.** After that a viewer is sent only its frames, and all else rides with them. A service gets credit once a round. A step serves [one beat's viewers](no-cliff.md), so a hop takes a fifth of a round.
4. **Handshakes last.** A slow server keeps callers in a lobby for 1 s, unless a server has gone. A spare has hung up by then, and costs 18 µs in place of 86.
5. **The host first.** While the process is starved, its other threads wait for the host between any two pieces of work.

Five rules went: the separate call to dial no spares, the message at each doubling of the patience, credit that waits one step at most, a late front's extra reading of its peers, and a moving view's step on a late cue.

## What each gains

Each cell has the mean pause in seconds, and how many of twelve cities were over 5 s. They are the first twelve of the stories in `stories/overload.rs`, and **the rules were chosen on them**.
571d2c3a has the switches, and its own bound on a step: the viewers who had waited longest, for 100 ms.

| at 571d2c3a and its variants | all at 12% | all at 20%, and a crash | two at 2% |
| --- | --- | --- | --- |
| nothing | 7.6, 12 | 6.7, 10 | 7.7, 9 |
| rounds and the lobby, with a warning that rides on frames | 5.2, 7 | 10.5, 11 | 8.1, 9 |
| with a warning of its own | 4.7, 6 | 6.8, 9 | |
| which goes before any reading | 4.1, 0 | 6.4, 7 | |
| the same, but a step serves all who are due | 5.5, 8 | 6.1, 9 | |
| no turn begins during the host's | | | 6.4, 9 |
| **the host interrupts the others** | 4.1, 0 | | 4.3, 4 |

The lobby, the credit and the longer steps were not switched off one by one. The bound on a step then gave way to the short late steps, which keep neighbours together. 4f2f0cdb has switches for the rows after the second.

| with short late steps | all at 12% |
| --- | --- |
| as they were | 5.2, 6 |
| one beat while in rounds, whatever the load reads | 4.9, 8 |
| the lobby's wait is 1 s and not 1.5, and a round is measured by the views' lap | 4.65, 2 |
| without the two rules for a late front and a late cue | 4.6, 2 |
| **the views go by their own stride, before the front has said so** | 4.4, 1 |

## What failed

- **A warning that rides on frames** saves a message. But some clients then gave their servers up, and each that moves costs as much as twenty frames.
- **Telling services first, and viewers after the reading,** changed nothing at 12%. With two servers at 3% it took three cities from at most 4.4 s to at least 5.5.
- **Putting the host first from one late tick** (45011df2) took two at 2% from 4.2 s to 7.1, with one city stopped for all 20 s. We traced that city to a backlog of entries, and not to the rule, so the cause is unknown.
- Halving or doubling the time between steps, the wait for credit or the wait for a frame each moved the mean by under 0.2 s.
