# D201. A walker stood at a border behind another writer's handoffs

**State:** fixed at the size at which it was found, and not shown at ten times that.

**Found by** a model tester of bursts, on real processes with 1 Gbit/s between them.

**How it showed.** A service moved 120 houses of 1.9 MB each over a border. A player who crossed it meanwhile stood still for 5 s.

**Cause.** An owner priced a batch by its own work only. It committed the 120 moves in 2 s, into an outbox that has one ordered lane to each region, and that empties at the speed of the link.
Any handoffs could do that: small objects in their hundreds of thousands, or creations on their way from their homes.

**Fix.** The appraisal also says how much *freight* a batch adds to each lane (`region/src/freight.rs`). A batch with over 24 kB or 192 objects for a lane that holds 2 MiB or 16,384 is sent back with quotes, and waits at its gateway (`host/src/lanes.rs`).

- A quote is the share that a request takes of its tightest queue. So a gateway offers no more in a step than a lane holds.
- The walker's move may have been in the batch that came back. What is cheap goes again first, in a batch of its own (`Class`, in `gateway/src/track.rs`).
- The gateway that has waited longest may fill a lane twice as far. Otherwise the owner's own gateway would always get the room.
- A lane whose target has confirmed nothing for 1.5 s takes anything, as before. A move into a stopped region is still accepted.

**Options.** None of these was built.

| option | why not |
| --- | --- |
| A second lane for light handoffs | The tallies, the census, cuts and mirrors all count on one numbering for each pair of regions. A flood of small objects would fill that lane too. |
| Keep the batch at the owner | A gateway takes a batch for lost once a later one is answered. |
| Let each gateway have one batch in each lane, as it may have in the drafts | With 16 gateways that is 30 MB ahead of the walker. |
| One heavy handoff at a time | The link would idle for a step and a commit after each. |

**Figures.** Three servers and their clients shared three cores of a busy machine, in the dev profile. Each is one run.

| | the walker's slowest step, before | after | all have arrived, before | after |
| --- | --- | --- | --- | --- |
| 120 houses | 6.1 s | 0.5 s | 12.3 s | 11.0 s |
| 480,000 small objects | 6.1 s | 0.8 s | 15.3 s | 14.8 s |

With 1,200 houses, on four cores of that machine, the moves were not all accepted within the script's 90 s, so the walker's steps were not reported. At the pace of the first row they would take 108 s.

The walker still waits for up to two houses, so she can miss 250 ms. The heavy writer's answers now come as its objects leave, and not at once.

**Tests.** The last three in `host/src/drafts/tests.rs`, and `a_cheap_change_that_was_sent_back_with_dear_ones_goes_again_first_and_without_them` in the gateway. They failed with the lanes' limit and the classes switched off.
