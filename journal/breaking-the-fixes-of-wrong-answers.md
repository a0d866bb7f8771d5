# Trying to break the fixes of wrong answers

A model tester that had written none of the code read the changed checks, ran an outside checker, and attacked each fix on real processes. The machine was busy, so it judged wrong answers and not narrow misses of deadlines.

Two fixes gave way, W47 and W202. Both are mended. Three checks asked less than the guides, and are narrowed.

## Each fix

| fix | what was tried | result |
| --- | --- | --- |
| W31 | 24 crates, each with a cup, leave buses for a region that has just stopped. Half the buses ride on trucks. Each then moves, emits, hides, leaves the area or is created again. A player, a rider and a subscriber watch, and one more of each that reconnects every second or so | c9aa2778 carried 78 pairs of a viewer and a crate. The fix carried none during the stop, in 25 runs with paused servers, with over 800 reconnections, nor in one with killed servers. No parent stood still |
| S90 | All three servers of the arbiter's region lose their disks, and one gets an old copy back. Meanwhile a parcel was freed and another set, a ban lifted, another set, and a long one cut to 2 s. Nine times in a row, and once with repeals 11 minutes old | The right parcel and the right bans each time, on all six servers |
| W38 | 135 halts: nine pasts (such as a rider, an id that was a thing, or only saved data), five forms, and three logins (elsewhere, on a vehicle, or after an export and an import) | 63 were refused. None of the other 72 let its player go elsewhere |
| W47, honest | Eight viewers wait through a failover, a power cut, three power cuts, an orderly restart, and three restarts in which one or two servers are 25 s late | No session ended, of 56 |
| W47, undone | The site is put back with its directory. Then nothing, a forced recovery, two of those, or 20 restarts | **After 20 restarts all eight resumed, and were sent version 2 after version 3.** After two forced recoveries they also resumed, and came to hold the world's states, since versions leap. The other 16 were closed |
| W86 | In C# and TypeScript: names of 256 and 258 bytes in two-byte letters, a lone surrogate, 30,000 creations with long owners, and two logouts behind a creation. In one or the other, 100,000 properties or garments, and a threshold of 5 MB | No session ended unasked, and nothing hung. The two agree, but that an empty owner means none in C#, as its guide says |
| W200 | A seller with and without the layer makes four kinds of change to her fallen part, through three servers, while her avatar's region is stopped | With the layer, c9aa2778 said `NOT_OWNER` 12 times of 12. Now all are `UNAVAILABLE`. Without it, none was accepted |
| W201 | In TypeScript, calls in an outage: 10, 600, 600 of 4 kB, and 10 before a logout or a close | None was `INTERRUPTED`, repeated or out of order. The large ones wait for the player's cap: 408 were answered in 70 s. Those before a logout are delivered, though the caller gets `StoppedError` |
| W202 | The town's `Player` leaves at six kinds of moment, four times each, and logs in again far away | **If the claim was still unanswered, the cup stayed locked: 6 of 8.** On another's parcel it is freed, but stays at the height of a hand |

The two that failed have their stories in [W47](bugs/w47-resumed-session-keeps-undone-states.md) and [W202](bugs/w202-reload-leaves-a-cup-locked.md).

**Wrong guesses.**

- W31's first script showed nothing at c9aa2778 either. A crate that is detached into a stopped region is answered at once, and one that is sent to a parent of unknown whereabouts never sets out. The parent had to be created just before the stop. Its early runs also wanted objects in the sets that it may itself have moved out of sight.
- Once the region runs again, crates were shown on buses that had moved, in 11 of 25 runs. In the ten that were traced, that lasted about 20 ms and ended with the crate's answer, and none was on a bus that had been deleted. So the crate was back on its bus until its change was tried again, which the guide allows.
- W200's fix lets a seller tell that the hidden car was deleted, since an unseen parent now gets `FORBIDDEN`. But a deletion that expects a wrong version told her so already.

**A cost.** In the stop, the subscriber that stayed connected missed 137 of 1,543 events. The guide allows that in a fault, and c9aa2778 missed some too.

## The outside checker

It was written from the documents alone, and checks every viewer at every moment. Its preloaded clocks now fake `CLOCK_BOOTTIME` too. Its one exception to `flicker` became:

> The object, or an ancestor that leaves in the same frame, has parted with the parent that it was held on, and either that was 3 s ago and all of the last 3 s lie in a fault's excuse, or it was half a second ago and a region that may have its news has been stopped for 3 s.

An overload excuses none, and half a second is taken as 450 ms. It also has a new check, `carried`: no ancestor of a held child may be sent in a version that was submitted after the child was known to have parted.
Two new corruptions of a record test these: children that stay on former parents, and a child that blinks in a stop though it stays on. It caught all 54 corruptions, twice.

Each run had five servers, 100 or 120 viewers and all features. "Stacks" adds crates on crates, reconnections, and ids that are created again. The runs were spread over four builds as the fixes were merged. Those marked * were on the last, which had them all.

| faults | plain | stacks |
| --- | --- | --- |
| processes | held | held, held* |
| partitions | held | held, held* |
| `split45` | held | held; 18 late* |
| storms of 25 s | held | held; 4, 7, 25* and 2* late |
| two servers down or split off, for 20 s | | held three times |
| clocks | 3 late* | 16 late |
| an overload of 20 s | | 137 pauses of near objects, of up to 17.6 s |
| none | held twice | 30 late* |

**No run of the 24 had a wrong answer, or a carried child.** "Late" counts `late`, `leaked` and `stale`. In one storm a subscriber was also told of dropped events, which the guide now allows where a state would carry a child. The record does not show whether that was why. The pauses are [D3](bugs/d3-overload-freezes-near-objects.md).

The exception was counted exactly in the later runs only, where it excused ten leaves. Eight came 3 s or more after the parting, and two sooner, in a storm. None was needed for a single machine's failure.

The late ones were traced by the worst of each kind, and are of two sorts. Some are ordinary misses by 4 to 104 ms, mostly while the cores had nothing to spare.
The others are `leaked`: an ancestor enters for a descendant whose change of parent was submitted 14 to 59 ms before, and leaves within about 110 ms. The descendant is visible by that frame's own states, or `wrong_state` would have fired.
We take these for the checker's way of dating a change by its submission, but have not proved it. One run of c9aa2778 with stacks and storms had none.

## The changed tests

| change | verdict |
| --- | --- |
| The checker has no excuse for a carried child, in a stop or in a subscriber's extra frame | Stricter |
| A child may leave after 3 s behind a failure | **Narrowed.** The bench lists an overload among its faults, so that passed for a failure. The servers can't tell the two apart, so a child that is 3 s late in an overload will now be reported |
| In a stop, a child that has parted may leave without its parent, in the checker and the audit | As the new promise has it. But neither demands the half second that the guide gives, and a refused trip counts as a parting for as long as the child keeps its version. Left so |
| The audit's failures include all but drains | As strict as its record allows |
| The view's tests of kept parents are deleted, and others want the child gone | They follow the changed promise. Both that were expected to fail now pass |
| `UNKNOWN_ID` for a halt with no place | **Narrowed.** It had no test. It allowed the refusal though a place was saved, and allowed the acceptance that was the bug |
| The simulator allows `BAD_TICKET` after a forced recovery or beside a stop | **Narrowed**, to when some server is newer than the session's first frame. We first demanded a restart of the whole site, as the guide said. `32 --rules` and `100000055` showed that one server's restart is enough, within 30 s of a forced recovery. The guide now says so |
| A vehicle goes back in an acknowledged version (`Chain::goes_back_with`) | Sound. It now has a test, which fails without it. It still rejects a wrong place, a driver who stays on, and a vehicle on no parcel |
| A service's move of a slow part | As the guide has it, with four histories that must fail |
| A stale ruling gets `Ruled(false)`, and `told_bans` counts the bans in force | As strict |
| The directory's tests empty it before a restore, but only if `status` asks for one | As strict: a directory that isn't empty must now be refused |
| Kept seeds may have flags, and tokens expire at `Claims::LATEST_S` | No check changed |
