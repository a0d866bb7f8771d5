# Private properties, conditions and locks

## Problem

A game that was built from the guides showed each player's gold and cards to every bystander. A player who was logged out couldn't be read. With `expectedVersion`, 0 to 60 payments of 100 succeeded while the player walked,
since each step takes a version. And a player could delete a purse whose properties were reserved, and make it again.

The goal was that no private byte, length or time of change reaches another player. The options that lost were dropped on paper.

## Where private values live

| option | verdict |
| --- | --- |
| A mask in `Reserved`, and a filter where each frame is written | The first plan. It hides bytes and lengths, but not times: the change takes a version, so every bystander is sent an empty update. A value that is written before its mask is public for a moment. A new mask or owner must resend the data. A holder can measure the secret by filling the 4,096 bytes that it shares. And every path that writes an object needs the filter |
| The same, and bystanders are not sent that version | The next update shows the gap. For a walking avatar that dates the change to a tick |
| The same, and each audience has its own versions | Shared predictors, terms of control and held sets all name versions. A seller's would go back at a sale |
| A hidden object for each player | It works today, but needs a layer for each player, and a purchase is then two writes |
| **A second list, beside the object in its record, whose changes take no version** | Chosen |

So a private value is never in `Data`, which is what events, views and frames are made of. `view` has not changed by a line. A path that wants the values must ask for them: a read, a scan, a cut, and a creation that brings some.
They are in `Saved`, which already outlives a logout, so they need none of the rules of inheritance.

That has costs.

- **A version no longer covers all of an object.** A game that guarded its gold with `expectedVersion` would lose updates, so that pair is refused as `BAD_CONDITION`.
- **Two copies at one version can differ.** A revision counts the private changes. Salvage goes by it, and so does a client that changes server.
- **A change that sets anything else too takes a version**, and is seen as that.
- **The checker can't order them by their answers.** It judges each value as a register instead (`truth/values.rs`).

The first design had the first change of an unused id take a version, so that its acknowledgement had one to name. That would have shown in the version of the player's first login. The acknowledgement now says 1, and nothing is taken.

## How a player gets its own

| option | verdict |
| --- | --- |
| In its frames, as an update to the version that it holds | That breaks `order`, and is in the crowd's hot path |
| The writer's session nudges the player's, which reads | A nudge can be lost, and an idle session asks its region nothing that would show that |
| **Beside the avatar's details in the feed, and from its view to its session** | Feeds already take a state again at the same version, by its stamp. Snapshots, handoffs and failovers come for free |

At each turn a view looks its avatar up in the mirror's table of private values, which is empty in a world that has none. The session names the revision that it has in each poll, so a lost message is sent again.
Only avatars' values go to mirrors. An object's owner reads them, and a subscriber is not sent them.

A region publishes a private change apart from the moves before it in the same batch. Otherwise mirrors would get those moves with the data, and a later view would send the data again, which a bystander could notice.

## Conditions

A condition is one more `Proviso`, so it is judged at the commit, and a retry gets its receipt. Two short paths had never met one: a plain move was packed into a row of numbers, merged, and made without a plan, and each of those would have dropped its condition.
`Submission::plain_move` and `Permit::move_plainly` now look for one. A conditional grant is noted as a repeal, as any other is.

An import sets an avatar's private properties only if it has never had any. "Only if it has none" would have given a player who had spent all its gold that gold again, at a second import.

## Locks

A lock on the object's own fields is `Reserved::is_named_by`. `locks.rs` has the rest, which is what a change takes along.

| a player's change would take a locked object along | then |
| --- | --- |
| by moving, turning or hanging what it hangs from, or by changing that one's layer | It is refused |
| and a guest carries the object | The guest is left behind, or one guest could stop any bus |
| by a login | The object is left behind, since a player must be able to log in |
| by a logout on another's parcel, or a fall off the land's edge | The object stays where it is |
| by a deletion with children | The object is put down |

No avatar has a lock. A logout is a deletion, and a login names a place and a layer. A speed of 0 holds an avatar in place.

## How it is tested

`--economy` adds two services to a `--rules` or `--hostile` seed, with dice of their own. They race each other with private changes and conditions, and lock whatever hangs. In the test of secrecy the keeper changes private properties
30 times a second in one of the two runs. A story counts the bytes of a bystander's frames with 40 payments and with none.

| planted bug | caught by |
| --- | --- |
| A read tells another's private properties | 5 of 30 tests of secrecy, and the checker |
| A private change takes a version | The test of secrecy, at its first turn |
| A logged-out player meets any condition | The checker |
| A locked object is carried | The checker |

## What it costs a world that uses none of it

A feed's details and a view's polls have one more byte, and a view's turn asks whether a table is empty. `bench city --side 2 --scale 0.5 --servers 3 --seconds 15` ran with and without the change, side by side on two cores each, which were swapped between pairs.
The builds were of the dev profile, and the machine was busy.

| seed | servers' cores before | after |
| --- | --- | --- |
| 1 | 0.754 | 0.752 |
| 2 | 0.811, and invalid | 0.781 |
| 3 | 0.701 | 0.681 |
| 4 | 0.604 | 0.605 |

So any cost is below the noise of about 3%. A crowd in which every fan has private properties has not been measured.

## What the seeds and a tester found

With `--economy`, 4,850 seeds of `--rules` and 150 of `--hostile` ran to the end. The goal was 10,000 of each. Seven failures, there and in two runs that were cut short, were [the checker's](test-changes.md#true-answers-after-a-forced-recovery).

A tester found a leak that no seed could, since no simulated token's `objects` cover another player's avatar. Such a player could read that avatar's private properties. `sdk/economy.rs` now tests it.

These four were traced later. The second is [W232](bugs/w232-a-failed-condition-waits-for-a-child.md) and the fourth [W231](bugs/w231-a-payment-gives-an-id-a-version.md). The others were [the checker's](test-changes.md#four-alarms-of-the-economy-and-the-trail-of-a-viewer).

| seed | what the checker says |
| --- | --- |
| `5000000 --rules --economy` | A thing with a `layer` lock came off an avatar without cause, as their group was put down at the land's edge |
| `5000377 --rules --economy` | A change was refused as `UNAVAILABLE`, though only a region that it didn't seem to need had stopped |
| `6000077 --rules --economy` | After two forced recoveries, no change accounts for a version |
| `310000233 --hostile --economy` | After two forced recoveries, a change that expected version 0 was refused. Only private changes are known to have been made before it |

`310000135 --hostile --economy` ends a session with `BAD_TICKET`, as `10000000000071505` does without the flag.
