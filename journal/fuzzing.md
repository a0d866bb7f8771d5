# Fuzzing, and how far to trust a peer

## Problem

Every decoder had to stand ten million hostile inputs. Most are private, and the dangerous part is
what a server does with a value after it has decoded it.

The first run also settled a question that had been left open. Owners proposed commands without reading
them, and with six seeds of six the fuzzer soon had a garbled one committed. That stops every replica
of the region, and again at each restart, since it is in the log. Peers are authenticated, but one
server with a bug could have ended a region for good.

## Options

**The fuzzer.** libFuzzer would bring coverage guidance, but it needs a public entry to each decoder
and a separate instrumented build, and it does best on targets with no state. It was not tried at first.
Instead `proof/fuzz` mutates valid inputs by their grammar, and each target is an ordinary test beside
its decoder. Three targets take their inputs from two real servers and two real sessions, which run
on after each mutant. To show that mutants get past the first checks, each run prints the share that
was accepted: 9 to 50%.

**A peer's commands.**

| | cost of a change | a garbled command |
| --- | --- | --- |
| Propose it unread | nothing | stops the region for ever |
| Skip it when it is applied | nothing | is harmless if it doesn't decode, but a damaged log would then pass in silence |
| Check it as it arrives | 84 ns, if it came from another server | is dropped and counted, like a lost packet |

Applying the same change takes 149 ns on each of three replicas. Both are medians over 300 batches of
4,000 moves, in the test profile, on a machine at load 50.

## Choice

Check as it arrives (`Message::is_sound`). At 400,000 changes a second, all from other servers, that
would be 0.03 cores in the whole cluster. Answers and feeds are held to the land in the same way.

Raft's own messages are checked for form, and no further. A leader that sends a well-formed lie about
the log breaks an invariant, and that still stops the process on purpose.

The fuzzer also found:

- A ledger that was valid JSON, but named an unknown server or an impossible land, panicked whoever read
  it. It has no checksum, and people can edit etcd. It is now refused as damaged.
- A log record with the highest possible index overflowed an addition.
- A feed that put an object off the land, or sent it to no region, panicked the front. This one was
  shown afterwards, by taking the check out again: six seeds of six failed within 300,000 inputs.
- A heartbeat that claimed an absurd load overflowed the sums for crowds. A first ten million inputs
  missed it, and a second found it, so ten million is no proof.

No mutant of a client's bytes broke anything. Stamps and versions now saturate too, as a precaution.

## A whole run

This is `FUZZ_THREADS=6 FUZZ_SEED=3831863961 scripts/fuzz` at dc311fb, which took three minutes.

| ten million | go through | accepted | most held |
| --- | --- | --- | --- |
| client requests | a real front and its regions, as a player and as a service | 44% | 0.7 MB |
| tokens | verifying, both signed afresh and forged | 14% | 3.1 MB |
| WebSocket upgrades | both ends' parsers | 29% | 15 kB |
| WebSocket framing | both ends' decoders, in reads of any length | 36% | 60 kB |
| server messages | a real session, and both readers of frames | 38% | 0.1 MB |
| links and greetings | splitting, and the greeting's checks | 20% | 31 kB |
| peer packets | a real host, its regions, and its front's mirror and gateway | 50% | 0.5 MB |
| Raft messages | decoding, and the checks of their form | 41% | 0.1 MB |
| log records | decoding and replay | 45% | 0.3 MB |
| region snapshots | decoding | 44% | 1.6 MB |
| directory documents | decoding, and then the map, the status and the planner | 12% | 1.4 MB |
| backup files | reading | 15% | 54 kB |
| scripts | reading the moves | 9% | 0.1 MB |
| world configs | reading, and writing again | 12% | 1.3 MB |

That run found the overflow in peer packets. Their row is from the same seed after the fix, and 60 million more then passed. So did all fourteen with `FUZZ_SEED=2958513627`, at about 2edcfad.

## Coverage guidance

It was added later, for the fifteen targets that keep no state. cargo-fuzz would need a program and a public entry for each. Instead `scripts/fuzz --guided`
builds the same tests with the flags of `cargo fuzz --sanitizer none`, and each test calls libFuzzer itself. It found that a client accepted a Welcome whose land
was empty or too large, on which other methods panic (31cdd5c). With `FUZZ_SECONDS=30` at 76ccffc, each target ran 0.8 to 4.9 million inputs, 30 million in all, and none failed.

## Wrong guesses

- Peers' packets made a server allocate up to 360 MB at once. Feeds with places off the land seemed
  the likely cause, and checking them changed nothing. It was the fuzzer: each mutant carried a copy of
  every message in its packet, each copy was answered, and so packets grew at every step. A mutant now
  carries one message.
- A megabyte seemed ample for a snapshot of a few hundred bytes. serde believes a map's length up to a
  megabyte of entries, which took 1.6 MB. That is a bound, so the allowance became 2 MB.
