# A check that knows only the documents

## Problem

The bench's checker and the simulator were written beside the server, so they could share its
misunderstandings. `proof/audit` was written from the promises, the README and `docs/` alone.
[docs/audit.md](../docs/audit.md) says what it checks. This entry says what its first runs found.

## Options

The truth could come from the server (scans), or from the writers' side (what was sent, and the version
in each answer). Only the second was built: scans can't show a version that was lost and written over.
Its cost is that a change with no answer leaves a version unknown. That was 12 of 595,000 changes in
`scripts/audit --viewers 150 --objects 3000 --seed 1 --calm-s 2 --faults
wipe,rollback,scribble,truncate,amnesia,two-down,blackout`.

## Choice

The writers' side, with the last scans checked against it. The client and the frame decoder worked at
their first run, so the protocol's pages are enough to write one. On commit 806ac8d it found:

- **A second pause.** With `--viewers 400 --objects 6000 --crowd 1600 --seed 4`, each of three resumes
  after 7 s of SIGSTOP made a healthy server fall silent, and viewers were late for a second or two. The
  machine was shared, but the audit's own ticks were punctual.
  On 265fcae no server fell silent, but some viewers still missed 250 ms just after each return. The load
  average was then over 60 on 32 cores, so that needs a quiet machine to settle.
- **Flicker in a fault.** A viewer that reconnects while regions have no majority may be told to drop what
  it can still see, and be sent it again 80 to 200 ms later. The fault excuses it.

## Wrong guesses

The first runs also raised three alarms that were not the server's doing.

- To see whether answers are final, the client ignored some and sent their changes again. One that had
  been refused as `UNAVAILABLE` was then accepted. A client that really lost the answer could never have
  read it, so the test was wrong. It now keeps those answers, and the protocol's page says why.
- A leave has no version, so the check took it for a deletion if one had been scheduled. That made the
  flicker above look like a deleted object's return. In a fault, the deletion must now have been acknowledged.
- A new session gave its first server 300 ms. If that server was hung, the avatar appeared to others over
  250 ms after its login was scheduled. The protocol's page gives a server only 50 ms to open its socket,
  and now so does the audit's client.

## The second round

A leave with no cause had only been counted. Now it is judged for every viewer, as `Flicker` and `Dropped`. With
`scripts/audit --servers 6 --tls --crowd 1500 --seed 430323941`, in a release build on a shared machine:

| commit | `Dropped` | `Late`, `Leaked`, `Stale` | what it showed |
| --- | --- | --- | --- |
| 98d1763 | 131 | 50, 59, 139, beside builds | Objects in mid-handoff flickered at nearly every failover. A second login's close took 2,039 ms |
| fc8ab52 | 91 | 3, 9, 14 | A region that had just come back was neither waited for nor named. Writes to a contested id took 200 ms |
| 8463f6e | 1 | 0, 1, 1 | The same, by chance less. From here `Dropped` [spares newcomers](test-changes.md) |
| f000ff8 | 21 | none | Objects in mid-handoff, while a link flapped or regions came back. Not fixed |
| a170588, 4d6f608 | none | none | |

A rehearsal of 11 faults on separate machines (27b07b7) had 32 misses in the crowd, 28 of them in a drain. It also
failed by the audit's own faults: its client ignored the window, and a superseded session was held to no flicker.

We first blamed all 91 drops of the second run on a far feed that was held up. Tracing one more showed that 90 had the other cause.
