# Chasing an object that others move

## Problem

About one simulated run in 3,500 was `stale`, by up to 35 ms and often with no fault near. In those that
were traced, two or three writers were moving one object between regions. A gateway that is told "not here"
asks again at its next step, by when the object may have left once more. After three such misses it sent a
*pursuit*, which regions pass on behind the handoff, a slot at each stop.

## Options

Failures were too rare to steer by, so a throwaway counter timed every errand from gateway to answer.
The runs were the first 600 (\*) or 1,200 calm seeds from 500,000, at 09ee246, with 10 ms slots.

| pursue | a pursuit that is passed on | errands in a million that took 80 ms or more | seeds that failed |
| --- | --- | --- | --- |
| from the third miss \* | waits for the slot | 698 | 0 |
| from the first \* | waits for the slot | 107 | 2 |
| from the first, and again when any owner changes | waits for the slot | 105 | 0 |
| **the same** | **closes the slot within 2 ms** | **36** | 0 |
| the same, and for 15 changes after a miss, unasked | closes the slot within 2 ms | 23 | 0 |

## Choice

The fourth (a96b8d7). The fifth gains little for more state. Each pursuit is a command of its own, so a
gateway starts at most 256 in a step, and batches the rest. The early slots cost extra fsyncs where
objects are contested, and that has not been measured on real disks.

## Wrong guesses

Pursuing early was tried before (0a334d6), failed more seeds than it cured, and was taken back. The idea was right.
A pursuit that passed through a region just as that changed owner was dropped, and its gateway, which
knew only of the first region, waited out 400 ms. More pursuits made that old gap show.

## Later: hops without commits

The audit, with twelve writers teleporting one id, still saw one write in a few thousand take 170 to 200 ms. By our estimate a hop costs 15 ms on real
servers: a commit, and a host's nap at each turn. But most hops need no commit. A pursuit now carries the version at which its object left, and a region
that has a later trail sends it on at once (f000ff8). Versions only rise, so it can't go in circles. In short audits on shared cores, the code before failed one of
three runs (which we did not trace), and the code after none of three. That is too few to prove a cure.
