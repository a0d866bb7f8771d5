# L11. Starting on a damaged log destroys what was intact

State: fixed.

**How it showed.** In a world with one copy, one bit was flipped in the newest rewritten file. The server cut off all that followed the bit, kept no copy of it, and then refused to start.
After a forced recovery, the only copy of a region was set aside as if there were others. A second damage deleted the log that had been set aside first.

**The causes.** The engine repairs a log while it opens it, and Meridian judged the log only afterwards. Whether other copies exist was read from the map, which says how many there should be.

**The fix.**

- A log is checked and read through a file system that can change nothing (`replication/src/disk/read_only.rs`). Only when it has been found whole is a torn end cut off, and those bytes are kept in
  `log/torn-end-of-raftlog` or `log/torn-end-of-rewrite`. A damaged log stays byte for byte as it was found.
- While any region in a log has one voter, an empty file `log/only-copy` says so. It is written before the entry that makes the server the lone voter, and removed after a second voter has taken part in a commit.
  A server whose damaged log has that mark refuses to start, as in a world with one copy.
- A log that is set aside never replaces an earlier one. The next is `log.damaged.2`. The same goes for `log.unlabelled`.
- Each write says how many records the log has had, so a missing file is noticed even if the tally is lost. Without a tally, a broken end counts as damage.

**The tests** are in `replication/src/tests/damage.rs`, and `the_only_copy_after_a_forced_recovery_is_not_set_aside_when_it_is_damaged` in `cli/tests/operating/failing_disk.rs`.

**The cost.** A server that has the mark and a damaged log waits for an operator. In a world of two servers the mark stays until each region has had one more change. Logs that
were set aside take space until someone deletes them. A write is 20 bytes longer, and the last release can still read it.

**What remained**, until [L34](l34-flipped-bit-in-last-write.md). The tally was synced twice a second. A bit that flipped in the last write before a power cut looked like a tear, and that write was dropped from this one copy.
