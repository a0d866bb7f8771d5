# D10. A viewer can be 10 or 20 ms late when several moves coincide

State: open.

**How it shows.** Three of the 2,109 [seeds that were ever late](bug-t1-failing-seeds-were-swapped.md) miss a deadline narrowly, though nothing has failed and no attachment is slow. The first two are in the middle of a drain.

- In `9244227 --hostile`, three regions change owner, and a mirror has to take snapshots. A rider with a private layer gets no frames for 140 ms meanwhile, since its avatar's feed isn't current. That is a cost of the fix for S2.
- In `9351750 --hostile`, a rider's vehicle jumps between regions again and again. The rider's view is opened on three servers in turn within 120 ms, and two of those views end before their first frame.
- In `2000022000297 --links internet`, a distant rider's change comes just as its vehicle jumps to another region, and takes 100 ms longer than usual.

**Tests.** Those seeds are in [known-failures.txt](../proof/simulator/tests/known-failures.txt), so their test says when they pass. None has a scripted test yet, and no fix has been tried.
