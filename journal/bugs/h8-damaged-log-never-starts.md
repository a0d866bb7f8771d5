# H8. One damaged log file keeps a server from ever starting

State: fixed.

**How it showed.** A bit was flipped in the last batch of a file that was not the newest, and the server exited with "ftruncate" at every start. When such a file was cut between two batches,
the server panicked instead. After a power cut its regions then stayed stopped, though two good copies remained.

**The cause.** The engine tries to cut short a file that it has opened only for reading, and Meridian took that error for the system's. The engine also panics if a region's records skip a number.

**The fix.** Meridian's own [check of every batch](l3-torn-rewrite-ruins-log.md) finds both before the engine runs, and calls them damage. The server sets the log aside and catches up.

**The test** is `damage_at_the_end_of_an_older_file_is_taken_for_damage`, in `replication/src/tests/damage.rs`.
