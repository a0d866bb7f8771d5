# H301. The log fills a volume of the advised size, and the server never starts again

**State:** partly fixed. The checks `world`, `limits` and `known`, model-run checks of 0.3.0, found it.

**How it showed.** 6.8 MB of objects filled volumes of 100 MB, and one server then failed at every start. Journals of 64 MB took 700 MB of memory. With 2,500 regions, the purge read 113 GB to rewrite 0.44.

**Cause.** Nothing tied the log to its volume. A region's log grew to eight times its snapshot, journal included. The engine freed nothing below 128 MB, and then had to write first, reading a whole batch for each record. [H202's rescue](h202-garbage-fills-a-small-volume.md) needed thirty times the data.

**Fix, and its cost.** See [room for the log](../room-for-the-log.md).

A tester of that fix found that under an even load hardly a batch is all garbage, so a server whose volume another program had filled still never started, and said only `nospace`. With under 1 GiB free, a log now holds back a [reserve](../room-for-the-log.md#a-full-volume), and a server that still has no room says how much to free.

**Tests.** `replication/src/tests/room.rs`.

**Left.** A volume that goes from over 1 GiB free to full between two looks has no reserve, nor has a log that only older releases have written, and a program that keeps writing takes that room too. The first has a test that is expected to fail.

A journal still takes over three times its size in memory: the region has it, so does the last snapshot, and there is a new one while that is replaced.
