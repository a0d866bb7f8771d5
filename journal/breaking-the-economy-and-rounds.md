# Breaking the economy and rounds

A model that wrote none of this code tried to break it, on real processes with TLS and tokens. The *earlier* program is e4bbb74d with the deals of 67ac7569, and the *later* is 628f80b9.
Both were of the dev profile. The servers had four cores of a machine whose load was often over 100, so no deadline is judged here. Each case ran once unless it says otherwise, and the scripts are not in the repository.

**No gold or item was made or lost, and no deal had two outcomes.** It found one leak that needs overlapping tokens, one leak of a time, and three gaps in the guides. A deep squeeze still freezes near objects.

## Findings

| finding | how it showed |
| --- | --- |
| A player read another's private properties | Its token's range of objects had the other's avatar in it |
| A part of a deal that only checks takes a version | A bystander got an empty update, which dates the deal. So does an update with an empty list of private properties |
| A lock on the place is passed by a deletion and a new creation | It needs the lock on deletion too, and so does one on the layer. The guide didn't say so |
| A login that names another layer is `FORBIDDEN` while the avatar carries something with a lock on its layer | `locks.rs` means to leave that behind. A login that names no layer succeeds |
| A subscriber misses the events of a life that begins and ends between two frames, and is not told | 1.4% of a burst's events, and all 14 that were traced. The protocol's general rule allows it. The guides promised every event, and now name this exception |
| [D3](bugs/d3-overload-freezes-near-objects.md) is still there on real servers | See [the squeezes](#squeezes) |

Their authors have fixed both leaks, and the same script no longer shows either. The empty update and the two cases of locks stay, and the guide now tells of them.
A further market of 890 deals, with 23 exports and an import, was right on a build whose outcomes share their keepers.

## The economy

All of it ran on the earlier program, but for the squeezed market.

| what was tried | result |
| --- | --- |
| A market of 48 players, of whom 12 or all walk, teleport, log out and pick their items up. Workers hang up in mid-deal, or send one deal twice at once. One, two or all five servers are killed, or one or two frozen | 2,507 deals in four runs. Each id gave the same outcome at the end, and again after an import into a new world. Every purse was what the outcomes add up to, and nothing stayed pledged |
| 118 exports during those runs | Each had all the gold, and each player's count of items matched their owners |
| 1,431 conditional payments beside the deals | Each that was acknowledged was made once, and no other |
| The market on the later program, with all servers running a twentieth of the time, and a kill | About 400 deals made and 479 payments, all right |
| 26 deals held open by a frozen region, twice. Meanwhile the pledged object is deleted, carried off, hung elsewhere, sold, filled, locked or hidden, or its player logs out or in | Each deal was whole. One was refused as `UNAVAILABLE`. Such deals took just over 3 s, after which a sweep may do that |
| 50 attempts on locks, by parents, holders, boarding, merged moves, logins, layers and races with `withChildren` | Only the deletion above got past |
| Reads by bystanders, holders, sellers and buyers, players' conditions and deals, and bad input to calls and files | Clear refusals, and the leak above |
| `--replace` of emptied, locked and carried-off chests, and a second import after a player had spent all | Right |
| Purses and outcomes after 12 minutes, with objects created, moved and deleted under the keepers' ids | Kept |

**One more market made no deal, and proves nothing.** Its 65 clients shared one Node process, and gave up on reaching any server while exports went on working. A rerun showed that process stalling for over a second at a time, which is the likely cause.
Its first export came before the setting up had ended.

## Squeezes

In the first two rows a server is stopped and continued, so that it runs for the given part of the time. The outside checker confines all five servers to one core, with 60 busy loops.

| program | clients | squeeze | result |
| --- | --- | --- | --- |
| earlier | 20 or 50 TypeScript players with private layers, which are revoked meanwhile, and three writers | All four servers at 5% with a kill, or at 4% with a freeze, or two at 1.5% | Every login and write ended, every set came right, and nothing hidden was sent. At most 4.4 s between frames |
| later | the same | All at 3%, with a kill | The same, but 5.3 s between frames |
| later | `bench churn --side 2 --scale 0.15 --servers 4 --tls --subscribers --seconds 40` | `squeeze:0.2:15` | No wrong answer. **A near object paused for 6.2 s**, and one leave was 1 ms late |
| later | The outside checker, with stacks and reconnections | 20 s, and then two kills | No wrong answer, and no miss afterwards. **Near objects paused for 12.6 s** |
| later, and main from before rounds | The same, side by side on the same cores | Twice as deep, since the two shared that core. No kills | **21.3 s against 19.3 s**, so this one pair shows no gain that deep. Only the later missed deadlines afterwards, for 4 s, while the cores had no time to spare |

In the last run the outside checker called one event out of its radius. The viewer had been in range two turns before, and one of those turns had two frames. The protocol says "two frames" where the server counts turns.

Bookings outlasted a kill of the owner, a restart of everything and a drain. Sixteen were cancelled beside a frozen server, and no team stayed. Bad input was refused clearly.

**The `unsafe` block of `hands.rs` is sound,** by reading. A `Loan` can't be forgotten, since only `lend` owns one. Nor can two be swapped, since the closure must work for any lifetime. Its drop takes back or waits for every hand before it can panic.

## Children and subscribers

Three writers attached, detached, moved, deleted and created 24 objects at a corner of four regions, in bursts, before two subscribers and three viewers. That ran on the later program, with and without kills and freezes, for about 20,000 changes each.
There was no orphan, no repeated or refused event, no step back in a version, and no set that stayed wrong.

The outside checker's stacks found no `flicker`, `torn`, `orphan` or `early_event` in five runs of the two programs. In a storm of faults on the earlier one, three subscribers' frames said that events were dropped. One came just as its view had moved, and the cause was not traced.
Two of those runs had so little CPU that they missed thousands of deadlines, and so did the checker itself.

## Not tried

- Deals through the Rust, C and C# SDKs, and deals in a forced recovery, a salvage, a partition or a power cut.
- An outcome's expiry after an hour, and the memory that outcomes take.
- The bytes of a bystander's frames: only its updates and versions were counted.
- A real crowd on a booked team, and a squeeze by a quota.
- A scripted case of the child that blinked as a region came back. Only random faults could have met it.

[The second readings](test-changes.md#a-second-reading-of-the-formats-the-planner-rounds-and-recoveries) are with the changed tests.
