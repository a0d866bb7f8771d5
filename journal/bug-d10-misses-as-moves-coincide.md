# D10. A viewer can be some 10 ms late when several moves coincide

State: open.

**How it shows.** Two of the 2,109 [seeds that were ever late](bug-t1-failing-seeds-were-swapped.md) keep a state for about 260 ms, though every commit is quick and nothing has failed. Both are in the middle of a drain.

- In `9244227 --hostile`, three regions change owner within 120 ms, just as a dozen views move to one of their servers. A version that was committed 10 ms after the first change of owner misses one frame. Why the mirror got it late has not been traced.
- In `9351750 --hostile`, a rider's vehicle jumps between regions again and again. The rider's view is opened on three servers in turn within 120 ms, and two of those views end before their first frame.

**Tests.** Those seeds are in [known-failures.txt](../proof/simulator/tests/known-failures.txt), so their test says when they pass. Neither has a scripted test yet, and no fix has been tried.
