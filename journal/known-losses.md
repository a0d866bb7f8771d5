# Sending again only what is known to be lost

## The problem

A gateway sent a batch again after 400 ms without an answer, and a handoff went again after 150 ms. Both backed off, but an overloaded region is as silent as a lost packet, so each overload brought copies of its own backlog.

## Options

1. **Timers**, as they were.
2. **Each layer mends its own losses, on evidence.** A region answers batches in order. So a batch is lost once a later one has been answered, and if there is no later one, the timer sends an empty batch and not a copy.
   That is TCP's tail loss probe. It also finds the losses that no link can report: a full queue between threads, or an owner that had too much waiting.
   A batch goes again at once to a new owner, or over a link that has reported a loss. So does a handoff, with one timer of 1.5 s as a backstop, and [a feed](routing-table.md) shows its mirror the gap.
3. **One reliable channel to each peer, with credit**, which Raft's messages pass. It numbers all other messages, keeps them until they are acknowledged, and sends them again after a loss. No layer hears of a loss. Built in 0c8c4226.

RESULTS

## What is still repeated by a timer

- A request that follows an object from region to region may be lost where its gateway can't hear of it. It goes again once it is overdue *and* its first region has answered a later batch.
- A mirror's subscriptions, rewinds and questions are repeated until they are answered. They are a few bytes, and a repeat causes no work.
