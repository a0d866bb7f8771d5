# Handoff, ids and retries

## Problem

An object has exactly one owning region, crosses borders 8,300 times a second in `border`, and may
cross back before the first handoff has been confirmed. Its writer sends changes without waiting,
and sends them all again after a failover. Each must take effect once, in order. Creation and
deletion raise the same questions, with no place to say which region should decide.

## Options

These were weighed on paper. The counts are of log entries and of rules to get right.

**Moving ownership**

| design | commits before the writer is answered | if the target is down |
| --- | --- | --- |
| Two-phase commit | 3 (prepare, accept, commit) | The object is locked, or needs an abort, and so a race with the abort. |
| **An outbox, with numbered parcels** | 1 (depart) | The change is safe and published. Later ones wait. |

**Ids**

| design | cost |
| --- | --- |
| A registry at the home, beside the object at its owner | Two copies of "does it exist?", and a protocol of their own for create, delete and their retries. |
| **One record, which moves** | A deletion is a handoff to the home, and a creation is a handoff from it. |

**A writer's order**

| design | cost |
| --- | --- |
| Each change names the one before it | A field in every change, a table in every SDK, and a rule for gaps. |
| One sequence for each writer and region | Breaks at a border, as the object takes its place in line along. |
| **One batch in flight for each writer and object** | The gateway does it alone. A second change waits for the first's answer: about one step, and changes come 100 ms apart. |

## Choice

The bold rows. Every id has one record, live or dead, in one region, and receipts for retries
travel inside it. A change is made wherever the record is; if the record then belongs elsewhere, it
goes into the outbox in the same entry.

- A batch starts with the oldest unanswered change, and is served back to back. So any copy of it,
  however late, does a prefix of the writer's changes, and the receipts catch the rest.
- A receipt is dropped when the client has *read* its answer. That is tracked for each object. A
  single mark for each writer would be simpler, but one stopped region would hold it back, and
  every other object of that writer would gain ten receipts a second for as long as that lasted.
- Writers come and go for ever, so an object forgets old ones. It remembers the highest stamp that
  it forgot, and refuses (`FORGOTTEN`) a retry that might be older. A wrong clock can cause such a
  refusal, but never a replay.
- Every answer is final. A change that was sent to a region which then lost its majority is left
  unanswered until the region is back, rather than answered with "perhaps".
- The home hears where an object went at most once a second, through the same outbox, so a
  shuttling object costs it one hint rather than one for each crossing.

`crates/region/tests/handoff_model.rs` checks this on the real state machine, with every message
ever sent deliverable at any time and any number of times: 9,375 states for A→B→A→B, and 6,499 for
deletion in flight and re-creation. With sequence numbers ignored it finds two owners.

## Wrong guesses

A refusal seemed to need no receipt, as it changes nothing. It does: "no such object" is followed
by a creation, and then a late copy of the refused change arrives and is made, after its writer
was told that it never would be. So a refusal at the home creates an empty record to hold the receipt.
