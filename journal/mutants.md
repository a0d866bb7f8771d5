# Would the tests notice a bug?

## Problem

An outside review planted thirteen bugs, and five got past the tests. So a passing run said less than we had thought.

## The five bugs

Where a type could carry the proof, we made the bug impossible to write. Otherwise we wrote a test. A second reading then planted each again, at 1876b7e.

| bug | what happens now |
| --- | --- |
| A write is reported as saved before it is made | It doesn't compile. Only a disk can make a `Saved` |
| A fence is promised before it is saved | It doesn't compile. Only `send_when_saved` can make an `AfterSave`. With that function itself made to send promises at once, 14 tests of `replication` fail |
| A resent change gets the wrong `born` | The branch that was wrong is gone. With one put back, 2 tests in `node/src/retries.rs` fail |
| A player's read skips its second check of sight | `a_player_cannot_read_an_object_that_has_left_its_sight_…` fails |
| A mirror accepts a deposed owner's snapshot | 2 tests of `feed` fail |

## Mutants

cargo-mutants makes one small change at a time, and runs the tests. A first pass led to the tests in cae48c7, 37d3de9, 516c77d, 5de9c91 and b4b0bde. Its counts were not kept.
These are from a second pass, over a sample, at 1876b7e. **Only each crate's own tests were run**, and not the simulator or the tests of real servers, which would take minutes for each mutant.

    CARGO_PROFILE_DEV_OPT_LEVEL=1 cargo mutants --in-place -p meridian-CRATE --sharding round-robin --shard SHARD --shuffle --timeout-multiplier 4

| crate | all its mutants | shard | tried | caught | timed out | missed | didn't compile |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `region` | 575 | 0/6 | 96 | 58 | 5 | 25 | 8 |
| `replication` | 980 | 0/12 and 1/12, both stopped early | 55 | 37 | 5 | 6 | 7 |
| `feed` | 396 | 0/5 | 80 | 62 | 0 | 7 | 11 |
| `access` | 200 | 0/2 | 100 | 78 | 0 | 5 | 17 |

The machine was overloaded, so a timeout may not mean that the mutant hung. Of the 43 that were missed:

- **One took out the check of a token's signature by a public key.** Anyone could then have forged a token. The code was right, but the crate's tests had tried no such forgery. One now does.
- Two made a mirror ask the wrong regions to pass a viewer's floor, or ask late. They have a test now too.
- Fifteen are in `old-formats/src/format1`, the frozen rules of the last release, which have few tests of their own. They are checked from outside, by [opening worlds that it wrote](stored-formats.md).
- One skips the copy of a log's last file that is kept before a repair, and one empties what `salvage` reads. Neither has a test in its own crate.
- We read the rest as sizes, capacities, limits that are off by one, and matters of timing. We didn't prove each harmless.

The samples are 6 to 50% of each crate, and about one mutant in seven was missed. So the rest surely hide more gaps.

## Bugs planted in the new code of 0.2.0

Fourteen were written by hand, before their tests were read. Twelve were built into one program and switched on by a variable, which saved a build for each.

| part | bug | caught by |
| --- | --- | --- |
| rules | A reserved outfit isn't enforced | `region/tests/rules.rs` |
| parcels | A parcel in force is forgotten after the retry limit | `region/tests/rules.rs` |
| bans | A snapshot loses the index of bans | **nothing** |
| bans | The first page of bans is called the last | **nothing** |
| calls | Any service may answer a call | `talk` |
| calls | A message ignores whose connection it is given to | `talk` |
| packed frames | An insertion has no bit for a coordinate's sign | `protocol` |
| credit | A move that doesn't turn replaces one that does | **nothing** |
| credit | The last move that was sent may be replaced | It changes nothing, since each round also seals its moves |
| liveness | Each question puts off a peer's silence | `mesh` |
| identity | Any process counts as the one that was found at an address | `server/src/peers` |
| identity | `restore-directory` takes the oldest ledger | **nothing** |
| exports | A record's second change leaks into a cut | `region/tests/cuts.rs` |
| exports | An export drops `forbids_teleports` | `backup` |

**Four of the thirteen real bugs got past their crates' tests.** Those of bans and of the restore also passed `session`, `node`, and the real servers' tests of operating and of rules. The simulator was not tried on any.
Each of the four now has a test that fails with it, and a patch for `scripts/plant`. The code was right in all four places.
