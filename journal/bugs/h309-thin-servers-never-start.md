# H309. Hundreds of thin servers never start

**State:** fixed for the start and for a kill. The story of 1,024 servers has still never ended.

**Found by** a model-run check of 0.3.0, from [our own account](../full-size.md#thin-servers-that-never-recovered).

**How it showed.** `city --side 32 --scale 0.002 --servers 256 --faults kill`, on 16 cores, had not started after 100 s.

**Our wrong guess** was the walks over all peers, and that each server simply needs a twelfth of a core. The profile is flat, with no item over 3% of the busy time. The logs had the cause: five servers were never admitted, and nearly all had lost the directory in the first seconds and never found it again.

**Cause.** A request to the embedded directory had a fixed 2 s. One that was given up cost the directory a new connection, a thread and a handshake, and then the whole ledger of 100 kB. With 256 servers that was more than it could do in 2 s, so every request was given up, for good.

**Fix.** A server doubles its patience after each request that has had no answer, up to 16 s, and halves it after a quick one. A connection still has 2 s to be made, so a directory that is dead or cut off is found as soon as before.

| the same command, on 16 quiet cores, one run each | servers that lost the directory; that found it again | started in | after the kill |
| --- | --- | --- | --- |
| a11ccadf | 263; 7 | not within 100 s | |
| with the fix | 263; 263 | 31 s | the world was read back |

Those are counts of lines in the logs. Such a cluster is overloaded throughout, and misses its deadlines.

**Test.** `a_store_that_is_slow_to_answer_every_request_is_soon_waited_for`, in `directory/src/store/remote.rs`.

**Cost.** A command that loops on a frozen directory reports that less often. The patience for etcd is still fixed.
