# L3. A power cut during a rewrite ruins the log

State: fixed.

**How it showed.** The log's engine, `raft-engine`, copies the records that are still needed out of old files, which it calls a rewrite. If the power failed
before the rewrite's fsync, and an early page missed the disk while later pages reached it, the server took its whole log for damaged. Servers that started
together rewrite together, so one power cut could do that to all three copies.

**The cause.** A rewrite puts many batches in a file before one fsync. At opening, the engine checks the records of only the last batch of a file. It accepted
the torn copy, and preferred it to the good one in the old file.

**The fix.** Meridian now checks every batch of every file itself, before the engine sees them (`replication/src/disk/check.rs`). The newest rewritten file ends
at its first flaw. That loses nothing after a power cut, because the old files are deleted only after the fsync. If the flaw is real damage instead, records are then
missing, and the log is [treated as damaged](l11-start-destroys-damaged-log.md). Syncing each batch would also have worked, but not for a log that the last release left torn.

**The test** is `a_rewrite_that_a_power_cut_tore_anywhere_loses_nothing`, in `replication/src/tests/damage.rs`.

**The cost.** A start reads the log's files once more. `disk/batch.rs` knows the engine's file format, so a new format of the engine's needs a change there. The tests would fail at once.
