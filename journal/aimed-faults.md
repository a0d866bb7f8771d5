# Aiming faults

## Problem

Writing down [what no test does](../docs/guarantees.md#the-tests) showed four holes. Every fault excused every
viewer for 5 s, so a failure that froze the whole world for a second would have passed. The same went for the
world around a stopped region. Nothing showed that a fault had ever fallen on a given step of a handoff. And no
automatic test made a real write fail.

## Options

- **Teach the random scenarios who depends on what.** Not built. Their worlds are a few regions wide and full of
  giants, so nearly everyone depends on everything, and a new kind of draw changes what old seeds ask.
- **Sweep a fault across a handoff, a millisecond at a time.** Not built. A message is in flight for as little
  as 20 µs, so a sweep can miss it, while it spends most of its runs waiting for the same commit.
- **Script the scenario, and rehearse it.** A run with no fault finds when each step happens. The run with the
  fault is the same up to that moment, and asserts the step again as the fault falls.

## Choice

The third: `cargo test -p meridian-simulator --lib`. It has 8 runs of bystanders, 8 of a stopped region and 324 of
a handoff. The bystanders' history is also checked with nobody excused, and must then fail.

They found nothing wrong. Nor did a wider trial, with five lucks and every choice of victim:

| story | runs | worst sight lag | worst state age | worst acknowledgement |
| --- | --- | --- | --- | --- |
| bystanders, with no excuse | 100 | 143 ms | 142 ms | 181 ms |
| the world around a stopped region, after 5 s | 60 | 202 ms | 142 ms | 177 ms |

These are virtual times, in which a failover's work is free.

A real write is made to fail by lowering a running server's `RLIMIT_FSIZE`, which needs no root. That found two
faults, both in what the operator is told. The kernel's signal ended the server without a word. Once the signal was
handled, the cause was printed as a Rust struct.

## Wrong guesses

The first handoff story hit every step, passed, and also passed all 324 runs with the planted bug that admits a
handoff twice. A second admission does harm only if the object has changed since the first. Now the object moves on
to a third region, and a second writer, who goes by the id's home, changes it during the failover. The story
catches the bug, and a test keeps it so.
