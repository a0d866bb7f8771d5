# H301. The log fills a volume of the advised size, and the server never starts again

**State:** fixed. The checks `world`, `limits` and `known`, model-run checks of 0.3.0, found it.

**How it showed.** 6.8 MB of objects filled volumes of 100 MB, and one server then failed at every start. Journals of 64 MB took 700 MB of memory. With 2,500 regions, the purge read 113 GB to rewrite 0.44.

**Cause.** Nothing tied the log to its volume. A region's log grew to eight times its snapshot, journal included. The engine freed nothing below 128 MB, and then had to write first, reading a whole batch for each record. [H202's rescue](h202-garbage-fills-a-small-volume.md) needed thirty times the data.

**Fix, and its cost.** See [room for the log](../room-for-the-log.md).

**Tests.** `replication/src/tests/room.rs`.

**Left.** A journal still takes over three times its size in memory: the region has it, so does the last snapshot, and there is a new one while that is replaced.
