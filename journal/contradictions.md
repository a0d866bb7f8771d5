# The manual's contradictions

A model-run check of 0.3.0 found 25 places where two documents disagreed, or a document and the brief. Each was settled by reading the guides and the code. Nothing was run for this page.

The rule was to mend the document that is wrong, and never to weaken a promise that the code could keep. So where a bug breaks a promise, the promise stays, and the contradiction lasts as long as the bug.

| | the contradiction | how it was settled |
| --- | --- | --- |
| C1 | The full size and the concert must work, and miss their deadlines | **Open bug** (D6, and the full size's row). The README says so |
| C2 | Pauses are at most 5 s, and were 7 to 21 s | **Open bug** (D3, D6, H22). The README now has the open bugs' "21 s or until it ends". The scoreboard's 19 s is marked as 0.3.0's |
| C3 | Control never ends while its holder is logged in, but an earlier logout could end it | Code, by [W235](bugs/w235-a-logout-ends-control-late.md). The guides' excuses are gone |
| C4 | A failure "loses nothing", but one machine has one copy | Guide: the README says "on three machines or more" |
| C5 | No open bug was said to give a wrong answer, but D5 leaves a set wrong for seconds | Guide: the README's known issues name it. The 750 ms stay promised, and D5 is an **open bug** |
| C6 | A deleted or hidden parent always leaves, but stays while it waits for a child | The promise stays. In a fault the wait is 3 s, within the 5 s, and the parent is sent no new state. **While most servers are overloaded it has no bound** (`give_up_lost_children`). A longer patience there would bound it |
| C7 | A deal is whole whatever fails, but a recovery, a salvage or a rollback may undo half | Code: a salvage keeps outcomes, and a rollback spares deals unless it is told not to. What is left is among the limits, to which "Whatever fails" now points |
| C8 | An event comes at most once, but twice after a forced recovery | Guide: a recovery can lose the receipt that recognises a resent event. "Whatever fails" points to that limit |
| C9 | A replaced session is closed within 2 s and changes nothing after them, but may stay open, and an overload stretches the time | Guide: nothing can close it beyond a split, and the protocol now links to that limit. **The stretch is the code's**, since `Lease` goes by the clock for timeouts. The steady clock would keep the 2 s |
| C10 | Only its own player is told private properties, but services and operators are too | Guide: the promise says "of all players". The table of roles has finds, the journal, private properties and deals |
| C11 | Each change adds a version, but events and private changes add none | Guide: the protocol names the exceptions, and the glossary agrees |
| C12 | The journal has each edit, but leaves some changes out | Guide: it says which changes are edits, and the promise links to that |
| C13 | A service may change anything, but pins and deals refuse it | Guide: the pages on rules and roles name both, and the glossary says "any object" |
| C14 | A deal is whole across an import, but an import could drop half without a word | Code: it loads each value that was never set. It names what it skips, and fails. The promise is now of an import that succeeds, since the other choice is to overwrite newer gold |
| C15 | A distant server gives its work away "for good", or for 30 s | Guide: the limits were wrong, by `Verdict::review_network`. It does so while it is far and its peers are near each other |
| C16 | Drains keep the 250 ms for near players, but the README had no exception | Guide: the README says "mostly for distant players". Those, and one drain after a stop of all servers, are **open bugs** (D24) |
| C17 | The first frame after a teleport has the nearest 200, but may lack one | **Open bug** ([D25](bugs/d25-the-nearest-come-late.md)). A longer wait would make the frame's leaves late |
| C18 | A slow server gives its work away within 3 s, but may keep it | **Open bug** (H22, D27) |
| C19 | A restart interrupts no call, but waited 20 of a call's 30 s | Code, by [H302](bugs/h302-a-service-gets-no-calls-after-a-stall.md): it waits 35 s |
| C20 | Sessions outlive an upgrade, but could be closed after a restart of the site | Code: [floors name their history](floors-name-their-history.md) |
| C21 | 311 cores were those of 320,000 viewers, and "a quarter" counted only states | Guide: the figures are those of newer runs of 300,000, and the benchmarks give both shares |
| C22 | A deal's p99 grows to 0.2 s, or beyond it | Guide: it has [the measured](deals.md#500-a-second) 0.22 s |
| C23 | 10 to 25 frames a second, or 50 | Guide: the protocol says 10 to 50, and the SDKs' page links to the faster tick |
| C24 | After a teleport the set has 250 ms, but comes in portions | Guide: the protocol says that the rest is due by the deadline, if the link can carry it. The guarantees had that exception |
| C25 | The changelog of 0.2.0 links to an open bug that is no longer listed | The sentence is true of 0.2.0, so only its link is wrong |

## Limits

The same check listed what no fix can remove. [The page of limits](../docs/concepts/limits.md) had these: two groups of servers, a replaced session beyond a split, etcd on shared machines, a drill at the live addresses, and the wait after a power cut.
The rest were only in a guide or in this journal, and are now there too:

- **Data:** an old directory after a recovery, disks that an orchestrator deletes, hosts and zones that are shared unknown to Meridian, changes just after a restore from different moments, seven lossy recoveries in a row, a drill that halts, a rollback's returned items, a griefer on his walls, and 0.1.0's export.
- **Stops:** finds and players' creations while a region is stopped, and a region that stops again after its recovery.
- **Clients:** a pinned player's 65 layers, and hoarded answers.
- **Secrets and rights:** a seller's fallen part, what a pinned player has put down, a hidden proxy, and a virtual machine whose clocks were stopped.
