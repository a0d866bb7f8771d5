# Checking a run against the promises

## Problem

Every figure we publish rests on the checker, so it has to be exact, independent of the servers, and
able to fail. It also has to be quick. A concert is about 32 million changes and, for 200 witnesses,
over 200 million enters, updates and leaves, and the bots must record all that while keeping to a 20 ms schedule.

## Options

Only the chosen design was built. The rivals' figures are estimates.

- **The format.** Binary records would be smaller and quicker, and would need a second tool to read them.
  Text with whole states would be about 55 bytes a sighting. Text with a CRC of the state in its place is
  about 22, and `grep` still tells any object's story.
- **The brute force.** Rebuilding each witness's true set at every tick is the obvious way, but samples
  time, and the promises are about every instant. Walking each *pair* through time is exact: nothing
  changes between two versions. Its cost is bounded by skipping pairs whose bounding boxes never meet.
- **The 201st nearest** changes with every move in a crowd. Ranking all 20,000 at each change is too
  slow, and sampling is inexact. If 201 objects stay within some distance for a whole 250 ms, nothing
  farther matters, which leaves a few hundred to rank exactly.
- **Unanswered changes** could simply be exempt. That would blind the checker during exactly the faults
  that matter, so it follows every story that fits the answers and the stored world.

## Choice

One text format (docs/testing/history.md), checked pair by pair, one witness to a core.

Measured with a throwaway generator of a concert-sized history (46,000 objects at 10 Hz for 70 s, and 200
witnesses with sets of 20,000), on a shared 32-core machine with builds running, and the history in memory:

| | |
| --- | --- |
| changes, sightings | 32.2 million, 222.8 million |
| on disk | 7.2 GB |
| recording a change and its answer | 0.3 µs (1.3 s on 8 threads, making them included) |
| checking | 19 s, 7.3 GB of memory |

Writers' logs over 6 GB are read in several passes, a share of the ids in each. What stays in memory is 32
bytes a version. The largest run that we aim at would need 13 GB for that (an estimate; it has not been tried).

## Wrong guesses

The simulator showed eight places where the checker, or the simulator's use of it, asked for
more than is promised. Each was changed, and each change makes a test easier to pass, so here they all are.
A second reading later narrowed 1, 4 and 5: see [test-changes.md](test-changes.md).

1. **A leave was taken to show a deletion** as soon as the deletion was *scheduled*. During a fault an
   object can flicker while its deletion is still queued, and come back at a version in between. That is
   old, but in order (seed 218). Now the deletion must have been acknowledged. (f9bea1c)
2. **The simulator ended runs 1.5 s after they settled**, though a viewer with a two-hundredth of the
   budget is allowed 50 s (seed 202). It now waits as long as the promise does. (f9bea1c)
3. **A superseded session was held to the 250 ms** from wherever its successor put the avatar. It is now
   owed nothing in time after the takeover, but must still be closed by the end. (8eb5e34)
4. **A server that only clients can't reach** was given 5 s, like any failed machine. Its peers see nothing
   wrong, so each client sent there must find out for itself, and logins and teleports into its area were
   up to 250 ms overdue (seeds 545, 1778, 2209). The simulator now counts that as the client's isolation, and
   excuses it while it lasts. **It is a limit of the system, not a fix.** (f3528b6)
5. **A change whose session vanished before the answer** was held to its scheduled time once the stored
   world showed that it had happened. It may sit in a paused server's socket for as long as the pause (seed
   12150). Its content is still checked, but not its time. (9c6d1af)
6. **An avatar with too many unanswered changes to trace** was still placed by the last guesses, which made
   good frames look wrong (seed 30056). Its frames' visibility is now unchecked from there on. That is a
   blind spot, and the report counts it: some object is untraced in about 1 simulated run in 40.
7. **Only a later login was allowed to supersede a session.** An earlier one that a fault had held up can
   too (seed 32263).
8. **Of several unanswered changes that would give the very same state**, the first listed was taken for the
   one shown, which could then seem to come before it was written (seeds 2005556, 2011589). Now the earliest is. (ad4c84a)
