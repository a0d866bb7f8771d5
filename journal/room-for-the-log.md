# Room for the log

**The problem.** [The log filled volumes](bugs/h301-the-log-fills-its-volume.md) of ten and fifteen times the data, and its server then couldn't start. The engine frees a file by copying out what lives in it. That takes room, and reads a whole batch for each record.

## While a server runs

The log is a queue of files. Its *share* is six times its snapshots, at least 128 MB, and at most half of its room, which is its own size and what is free. The regions that need files beyond that are asked to save themselves afresh, from memory, and the files then go (`usage.rs`). The asking is paced by the entries written. What may wait for the disk is held to a quarter of what is free, so a burst is pushed back.

| option | verdict |
| --- | --- |
| A lower threshold for the engine. | Argued. What is live may be nine times the data, and copying it needs as much again. |
| Logs of one or two snapshots' size, everywhere. | Argued. Every server would pay for the smallest volume, and the engine would still read hundreds of times what it keeps. |
| **Ask the regions that hold the oldest file.** | Built. Only copies that a recovery has set aside, and a small quiet log, are still copied by the engine. |

**What it costs.** One server on tmpfs took 2.5 million changes of 150 bytes to 100,000 objects, or 27 MB by the guide's rule. Each row is one run on a busy machine. The new rows are of a build with debug assertions, so only they compare with each other for the host's CPU.

| | most on disk, MB | written, MB | read back, MB | CPU of the host, disk and upkeep, s |
| --- | --- | --- | --- | --- |
| 0.3.0, ample volume | 253 | 895 | 3,234 | 8.2, 1.0, 1.4 |
| now, ample volume | 154 | 551 | 0 | 9.4, 1.0, 0.1 |
| now, ten times the data | 138 | 567 | 0 | 9.9, 1.2, 0.1 |

Worlds of 6 MB in one region, 65 MB of journals, and 997 MB each peaked at 51 or 52% of a volume of ten times their size. With 2,500 regions the folder peaked at 333 MB, where 0.3.0 reached 725.

## A full volume

A ballast file can't help a volume that 0.3.0 has filled. Deleting whole files doesn't either, since one idle region holds the oldest. So before it writes anything, a server punches the dead batches out of its files, and moves the rest to a new log file by file (`disk/pack.rs`). A power cut leaves a log that our own reader finds damaged but whole, so no new rule of recovery was needed.
With no free byte, and an idle region, logs of 0.3.0 that filled 65 and 325 MB started in 20 and 160 MB.

## Journals

A journal is cheap to copy, so it earns the log a sixteenth of what objects do. A snapshot is saved in parts of 4 MiB, since each write is copied twice. That costs an fsync for each part, and with full journals of 16 MiB, 800 MB of changes wrote 2,257 MB. Journals of 64 MB took this much more memory than an empty server:

| | MB |
| --- | --- |
| 0.3.0 | 700 |
| a sixteenth | 373 |
| and the snapshot's buffer reserved at once | 345 |
| and pages copied, not shrunk in place (a wrong guess, undone) | 346 |
| and parts of 4 MiB | 288 |

25 MB of that is there with no journal. In the second row, 150 MB were freed buffers that the allocator keeps for 10 s. To come nearer to the journal's own size, a copy would have to drop its snapshot from memory, and take one whenever a follower or a recovery needs it.
