# Checking release 0.3.0

c9aa2778 counts as released. So its programs must go on working, and what it stored must open whole. This is what was run to see that, on real processes. The servers were of 43a93615 unless a row says otherwise.

## Old programs

| c9aa2778's | with its own SDK | with today's |
| --- | --- | --- |
| Rust guides: `stroll` and `ride` | Both run | The files are unchanged, and `cli/tests/sdk` runs them |
| C and C# guides: `stroll` | Both run | Both build and run |
| TypeScript: the README's client, the guides' programs and recipes, and its tests of attachments, calls and failover | 27 of 27 pass | The examples are unchanged, and `npm test` runs them |
| The town, served as its guide says | The 11 steps of its test that need no button of the demo pass | Not tried |

The C# guide's example for Unity was not built, since that needs Unity. Nor was an old C program run with today's library without being built again, which the ABI's version forbids.

Two tries at the town showed nothing of the servers. The test put the old files in place of the demo's, and Chromium lets no such page reach loopback.

We found no code that exists only so that an old program runs. What names an earlier release reads its stored data, refuses it by name, or lets the bench measure it.

## Old worlds

`cli/tests/operating/upgrade.rs` already opened folders of e1bf98cf, 6ca4472b and c9aa2778, and imported 6ca4472b's export. It now imports the other two as well.
It also has [two worlds and an export of this release](../crates/cli/tests/operating/format13/README.md), so the next change of a format fails a test at once.

## Installing

- In a fresh clone of 4b99d1ff, `cargo run --release -- demo --port 0` built, served the town, and ran its bots.
- `cargo install --locked --git file://… meridian-cli` was run on 34cc793f with the new version. The clone and cargo's checkout were then deleted. The installed program passed all 22 tests of the town in Chromium.
- `scripts/image` now tags the version too. It was not run, for want of buildah.

## Duplicates

A search for runs of six like lines in the code that is new since c9aa2778 listed 190 pairs. Most are the frozen formats, generated bindings, or lists of fields that only share a shape.
Two were real, and are gone: four functions of the C library each built a parcel's request, and two TypeScript tests each had the same way to connect.

## Fresh seeds

The goal was 10,000 with `--rules` and 10,000 with `--hostile`. **It was missed**, for want of cores: a seed of `--hostile` takes several core-seconds.

| flags | seeds | of those, on 43a93615 | failed |
| --- | --- | --- | --- |
| `--rules --economy --instances`, from 47000000 | 1,000 | 250 | 1 |
| `--hostile --economy --instances`, from 87000000 | 500 | 125 | 0 |
| `--rules --instances`, from 3100000 | 600 | 0 | 0 |
| `--hostile --instances`, from 320001000 | 200 | 0 | 0 |

The others ran on earlier commits, all with [the fix of pins](bugs/s202-a-service-reveals-a-pinned-player.md). One rule of the balancer has changed since 43a93615.

The one failure, 47000288, was [a false alarm of the checker](test-changes.md#a-logged-out-player-on-the-layer-of-its-pin).
