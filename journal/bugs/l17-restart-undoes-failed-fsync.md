# L17. A restart after a failed fsync left a hole in the log

State: fixed.

**How it showed.** One fsync failed, and the server exited as it should. It was started again at once, and acknowledged more changes. After the machine's next reboot the log was unreadable, with all that was in it. The kernel's part was emulated.

**Cause.** When an fsync fails, Linux marks the pages as written, and keeps them in its cache. The restarted server read its last write back whole, and a second fsync succeeded without writing it. So the restart was the very retry that the server exits to avoid.

**Fix.** At each start, the server writes again whatever may never have been synced, in place, before it syncs (`Tail::cut`). That is the last write of the appended queue, and the last file of rewritten records.

**Cost.** A start writes up to one file more, which is usually at most 16 MB.

**Test.** `what_a_failed_fsync_left_only_in_the_cache_is_written_again_at_the_next_start`, in `replication/src/tests/damage.rs`.
