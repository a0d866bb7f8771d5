# Changes to the fault tests, and a second reader's verdicts

## Problem

When a fault test fails, we fix the system. If the test was wrong, its replacement must be as strict,
and someone who didn't write the change must check it. This is that check. The reader wrote none of the
code or tests, and went through the history of the checker, the simulator, the bots and their plans, the
audit, and the tests of the command line, replication and handoff, up to a96b8d7.

## Options

A change **stands** if the test still asks all that is [promised](../docs/guarantees.md). Otherwise it was **too wide**, and was narrowed.

## Choice

| commit | what changed | why | verdict |
| --- | --- | --- | --- |
| f9bea1c | A leave shows a deletion only once that is acknowledged | Excused flicker looked like a deletion (seed 218) | **Too wide.** Frames often beat acknowledgements, so `order` went blind in normal time too. There a scheduled deletion counts again |
| f9bea1c | The simulator waits longer at the end for a lowered budget | Seed 202 | Stands. It waits 250 ms times the promised stretch, and no longer than before at the default budget |
| 8eb5e34 | A superseded session is owed nothing in time | It was held to its successor's place | Stands. It has no avatar, so it has no true set. Its frames are still checked, and the audit holds its close to 2 s |
| f3528b6 | A server that only clients can't reach excused *everything* while that lasted | Logins and teleports there were late (seed 545) | **Too wide.** A machine that stays cut off excuses 5 s. Now each dial to it excuses that client alone, for 5 s. That remains a limit of the system |
| 9c6d1af | An unanswered change that was stored is owed nothing in time | It sat in a paused server's socket (seed 12150) | **Too wide.** Its object went unchecked for the rest of the run, even with no fault. It is owed on time again, unless an excuse touches its 250 ms |
| bca7d1e | An untraced avatar's frames aren't checked for visibility | Stale guesses made good frames look wrong (seed 30056) | Stands, as a counted blind spot: 120 of 5,000 runs have one. The old check compared with a wrong place |
| bca7d1e | An earlier login may supersede a later | A fault held it up (seed 32263) | Stands. It applies only while the earlier login is unanswered |
| a0e8a6c | The handoff model expects one version from a batch, not each in turn | A batch now makes one handoff | Stands. It tries batches of every length, so a version made twice is still met, and each answer is still exact |
| 40c708d | Random faults skipped an old disk that names a wiped partner | A fork (seed 13595) | **Against the rule:** it hid a real fork. 2eb1e17 undid all of it, fixed the system, and kept the seed |
| 40c708d | `Cluster::is_settled` also counts the voters | A disk lied before it had copies (seed 21717) | Stands. Nothing is promised for that disk, and converging now asks more |
| 2eb1e17 | Two stories expect every server to be asked | The rule changed | Stands. Both still demand that the region stops, and one is harder |
| ed160ec | The system's own `is_settled` comes later, and the test waits for it before a second disk lies | Stuck (seed 347670) | **Half a fix.** The test waited, but `meridian drain` didn't: it could say "stop them for good" while a recovery would still need their disks. It now waits until their copies are dismissed |
| ff29691 | The waking story's bound is a third of what it was | It passed without its fix | Stricter |
| 806ac8d | The audit doesn't resend what it saw refused as `UNAVAILABLE` | The resend was accepted | Stands. No client that lost an answer has read it, and the check itself is unchanged |
| 806ac8d | In a fault, the audit's leave shows only an acknowledged deletion | As in f9bea1c | Stands. Normal time is as strict as before |
| 48a42df | The audit's client gave its first server 50 ms for the whole greeting | A login through a hung server was late | **Too wide.** The SDKs give 50 ms to open the socket and 300 ms to greet, as `docs/protocol.md` has said since f3528b6. The audit now does the same |
| 265fcae | The `lifetime` plan is 30 s shorter | Idle stretches | Stands. The steps are the same and closer together, and the two wipes are still 60 s apart |
| 753aa71 | Four failing seeds were commented out of the simulator's list | Their fix was taken back | **Against the rule**, though openly. a96b8d7 fixed the system and put them back |
| 7249096 | A bench stops if a fault falls due before the plan's operations are done | Wipes hit a cluster in mid-restart | Stands. The run fails |
| 9690516 | A region that can't be read back is `diverged`, and the rest is checked | The bench gave up without a verdict | Stricter |
| 09ee246 | Seeds from 1,000,000 may have a crowd | New coverage | Stands. Every seed that had failed is below that, and asks what it did |
| 0e708dc | The TypeScript failover test no longer asserts the deadlines | Tests don't judge time on a real clock. It had not failed | Stands. The first table stays, every write is awaited, and it now counts what was checked. It passed the whole checker three times before |
| cc5bbbe | The audit waits for `/status` as well as `/ready` | `/ready` no longer drops in a rebalance | Stands. It waits for the same condition as before |
| ad4c84a | Of several unanswered changes that give one state, the earliest may be the one shown | A false `wrong_state` (seeds 2005556, 2011589) | Stands. The state must still be exact, and written before it is shown |
| e60fad1 | The audit's client makes one attempt at a server at a time | It ran out of files while no server answered (an inferred cause) | Stands. The SDKs do the same, no check changed, and the same seed was run again |
| 6fdfaf7 | `full_disk.rs` became `failing_disk.rs` | To fail an fsync too | Stricter. Both old stories are there step for step, and demand the same last words |
| fab3091 | The audit's two new checks of flicker spare frames seen from another session's login | They had failed on sessions that were about to be closed as `SUPERSEDED` | Stands. Both checks were new, and the old ones are untouched. It would also spare an avatar that a service moved, which the audit never does |
| 071fc15 | The audit rules out far objects before it checks a witness | A check took over five minutes | Stands. Whatever is held is still checked, and the rectangles cover every version in the window. A record with 248 misses gave the same ones, second by second |
| 43366c5 | The audit's client keeps to the Welcome's window, always follows its own server's Redirect, and doesn't shun a server that only lost a race | It was rightly closed after a blackout, once the window had shrunk. The protocol's page now says the rest | Stands. It changes the client to follow the protocol, and no check. Changes that wait are still timed from when they were scheduled |
| cbf2eb6 | In a fault, the audit's `Dropped` spares an object that entered from another region under 1 s before | It failed while a link flapped. The system can't wait for far feeds without stalling bystanders, and the guarantees now say so | Stands. It narrows a new check to the documented limit, in faults only, and `Flicker` still holds in normal time. The first run's 131 drops, a bug since fixed, are still 126 |
| none | The runs on separate machines were checked again with every excuse 0.3 to 0.4 s earlier | The fault log was late | Stands as described, though the reader didn't see the logs. No excuse is longer, both counts are published, and both fail |
| none | Later fault runs on separate machines kept the plan, but had 4 cores a server, not 2, and four machines for each cluster's bots, not one. Faults were logged as they were ordered | Tunnels left a server 0.7 of a core | It is an easier test, since the servers have more CPU, so it can't show that the misses on 2 cores are mended. The plan and the limits are the same, every attempt is published, and those on 2 cores stand as failures |
| 0ec34fb | The bench reads the stored world back through 16 connections, each a region at a time | One took 18 s for a million objects, and the limit is 60 | Stands. Every region is still read, a refused one again, and one that isn't read still counts as `diverged` |
| b3066f5 | A leave shows no deletion to a viewer whose avatar the checker could not trace | Seed 9307253: `order`, where the viewer had walked 22 mm out of sight and back, on a stale mirror. With no known place, every object had counted as in sight | Stands. The old check was true of an empty list of places. It is the blind spot of bca7d1e, no wider: versions that were sent still set the floor, and a traced avatar with no place is still a violation |
| e22daa5 | The bench's 30 s for settling run from the last new low in unanswered changes | A world read back with millions of changes under way was called `lost` and `diverged` | Stands. The checker is untouched: a history with an answer 51 s late is still `refused`, also after an excuse. The read-back is checked as before. The wait ends, since each extension needs a lower count, but it has no fixed limit: one answer every 29 s would prolong it |
| 45a78e9 | `feed/tests/order.rs` passes rewinds on, drains every delivery, and runs each seed with history kept and with it expired | A lost delivery is now sent again, and no longer always costs a snapshot | Stands, and covers more. The 3,000 seeds, the faults, the rounds and the assertions are the same. Rewinds and what they resend can be lost and stalled like the rest. The second pass keeps the snapshots tested, though nothing asserts that either path is taken |
| 9522631 | The body of the main test in `feed/tests/order.rs` became `play`, with a hook before each exchange | To play the same seeds with a mirror that gives up on stalled servers | Stands, and covers more. The old test's hook does nothing, and its seeds, ticks, rounds, order of steps and assertions are the same. Three tests are new |
| a1ac1f0 | A stored state is dated by the earliest unanswered change that could have made it | A false `wrong_state` (seed 13322418) | **Too wide**, by a little. The alarm was false, and only the test of "shown before it was written" changes. But if the stored version needs *both* of two like changes, scheduled at 5.0 and 5.5 s, a viewer may now be sent it at 5.0 s. The old checker caught that story in one order of the two sessions, and the new one in neither. Both miss it before the last version, as in ad4c84a. Dating each story by the latest of its changes catches all four, and passes the fixed seeds |
| 03eb800 | That narrowing: a viewer may be sent a version only once every change behind it was scheduled | The verdict above | Stricter on the whole, but **not in every case**. On 6,000 random stories of three writers, judged by brute force, false alarms went from 81 before a1ac1f0 to none, and missed violations from 199 to 17. Two of the 17 are new. They need several unanswered changes with the same result, and an earlier sighting that rules out the first: sightings never narrow the checker's guesses. That is still open |
| "Both checkers let a creation skip versions" | An id's first creation may start at any version, and a later one may skip versions ten minutes or more after the id's last change | Records of deleted ids are now [collected](retries.md), and the home then starts any id that it doesn't know above all that it has forgotten | Awaits a second reader. In runs of under ten minutes, the one new thing allowed is an acknowledged first creation above version 1 |
| "Both checkers take FORGOTTEN within the retry limit for a violation" | A fault no longer excuses `FORGOTTEN`, nor may it follow another answer, within ten minutes | It had reached objects with one writer, and no test minded | Awaits a second reader. It only forbids more |

No other seed was taken from a list, and no other limit, timing or workload was changed. Two replication
stories were corrected before their first commit, so there was nothing to compare.

**Reading the checker whole** showed two more places where it asked too little. Both are closed.

- An answer could take any time at all. Now one that waits over a second of normal time is `refused`,
  as it already was if its session quit. The promise names no time, so the second is ours.
- `SUPERSEDED` was believed if anyone else had *ever* logged in as that avatar. Now that login must
  have a later version than the session's own, or no answer.

Each of the four changes to the checker has a story that the old checker fails. With all of this the
fixed seeds pass, and so did `simulate 5000000 --count 5000` at the time, before such seeds had crowds. These gaps stay:

- A fault excuses 5 s for every viewer, and each cut of a flapping link is a new fault.
- A storm in the simulator excuses all lateness until it ends, even where every region has a majority.
- Once an excuse for an outage begins, an avatar that vanishes may be taken to have expired, however long its grace.
- A run with fewer than 200 witnesses is still `valid`. The figure is beside it.

The crowd's limits, the grazing rule, the 5 s and the choice of witnesses are as promised.

## Forced recovery

`recovery_from_one_survivor_is_forced_only_once_the_loss_is_accepted`, in `cli/tests/operating/lifetime.rs`, destroys two of three disks and forces a recovery.
Its last line asked that object 1 still have the very version that it had before. But the survivor can't tell this story from one in which it missed
later versions. In that one, a viewer would be sent an older version after a newer one, which breaks `order`, and
[could keep the lost state for good](forced-recovery.md#options). So a restored object's version now leaps by a multiple of 2^32, and the test failed.

The test now asks that the version's lower 32 bits be the old version, that the upper ones have leapt, and that the pose be that of the old version. So it still fails
if a single change is lost. Its faults, timing and workload are the same. The commit is 1707ba5.
**A second reader has yet to check it.**

## Wrong guesses

Three times a real false alarm was silenced with more than it needed: the alarm came in a fault, and the
cure applied everywhere. The narrower cures pass the same seeds, so the extra width had bought nothing.
