# Groups in a census

## Problem

After a [forced recovery](forced-recovery.md), each id's home chooses the newest record of that id. The ids of one group have many homes, so b2a2ed5 took every doubtful group apart, sent each record to its
home, and joined the pieces again if they met in one region unchanged. A car whose root came back first drove off, and left its wheels. An outside review lost about 20 of 256 wheels
in a recovery that had said "Nothing can be lost".

`region/tests/recovery_of_groups.rs` moves and attaches seven objects at random, while handoffs are delayed and regions are recovered from their newest state. Every read must show what was acknowledged.
b2a2ed5 fails its fifth walk. `cli/tests/operating/recovery.rs` repeats the review on five processes, and b2a2ed5 lost 37 of 256 wheels in our one run of it.

## Options

| option | verdict |
| --- | --- |
| Have each loose piece follow its parent | Argued only. Viewers would still see the wheels come off, a rider's next step would be refused, and a deletion of the car in that moment would leave them behind. |
| Send the pieces to the root's region, and hold them until all have come | Argued only. The region must also hear of each piece that was dropped, so this needs the verdicts of the next option, and moves the records twice as well. |
| **Keep the records where they are, and send only offers and verdicts** | Chosen. |

A region now sets its doubtful groups apart, and tells each home which of its ids they hold. Each home answers with the offers that it has chosen. Once all have answered, the region restores what was chosen.

The homes must agree without talking to each other. They do when nothing was lost: every object's record is at least as new in the group's true copy as in any older copy, and a tie goes to a table over an outbox.
If something was lost, a group may be chosen in part, and an object whose parent was not chosen with it is detached.

This deleted the code that took groups apart and joined them again, and the field that remembered how an object had hung.

## Evidence

    WALKS=20000 cargo test -p meridian-region --test recovery_of_groups
    WALKS=3000 cargo test -p meridian-region --test recovery_model

Both pass. The exhaustive model of recovery passes with its assertions unchanged.

## What it costs

A region's objects now come back together, when the last of their homes has answered. Before, each came back as its own home finished. Every home already waited for every region, so this adds one message to the wait.
