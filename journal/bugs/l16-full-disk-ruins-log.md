# L16. A full disk ruined the log, one restart later

State: fixed.

**How it showed.** A server's disk filled up, and it exited. With room made, it started and acknowledged more changes. At the start after that, its log counted as damaged. A lone server then refused to start.
Three servers that had filled up together all set their logs aside, and every region stopped. A crash at the wrong moment could do the same.

**Cause.** It came with the fix for [L3](l3-torn-rewrite-ruins-log.md), which checks each file before the engine sees it. The engine was stopped between making its next file and writing that file's header. At the next start it gave the file
a header of its oldest version, which our check didn't know. The sweeps of power cuts missed it, since they start only once after each cut.

**Fix.** The check knows both versions (`replication/src/disk/batch.rs`). So a log that was refused for this now opens.

A disk that filled during a rewrite also showed as a panic, and then as "purging has stopped". The server now says that the disk has failed, and exits.

**Tests.** `a_new_file_that_never_got_its_header_is_written_and_read_like_any_other` and the test of the engine's panic, in `replication/src/tests/damage.rs`.
