# H2. A snapshot is one packet, and one write

State: fixed.

**How it showed.** On links of 100 Mbit/s, a follower came back with an empty disk to a region of 70 MB, and the two healthy servers stopped taking writes. A region of over 1 GiB never got a new copy.
By reading, a region of 2 GiB would have stopped every server that held it, again at each start.

**The cause.** A snapshot crossed as one packet, ahead of every region's heartbeats. The link then seemed silent, so the leader sent the snapshot again through a third server, and blocked that link too.
Packets of over 1 GiB were dropped. And a snapshot was one record of the log, whose engine takes less than 2 GiB in one write.

**The fix.** Neither limit depends on a region's size any more.

- *On the links* (`replication/src/parts.rs`), a snapshot crosses in parts of 128 kB. Only four are on their way to a server at a time, for all regions together, and the receiver's receipts release more. Lost parts are sent again.
- *On the disk* (`replication/src/writes.rs`), a write holds about 64 MB at most, and a larger snapshot is several records. It takes effect with its last part, so a crash among them leaves the old snapshot and its log.
  A copy that is set aside is likewise saved an entry at a time.

We didn't cap a region's size. A region can't refuse objects that are handed to it, so a cap on changes would not have been a bound. What is left is the server's memory, as for a world of many small regions.

**The tests** are in `replication/src/tests/large_snapshots.rs`, and one run in eight of the wider random faults sends every snapshot in parts. Outside the tests, a snapshot of 2.3 GiB was saved and read back.

**The cost.** Two new kinds of message and of record, within the same rise of formats. One server sends another at most 512 kB of snapshots for each round trip, which is 25 MB/s if they are 20 ms apart.
A server still takes no entries while over 256 MB waits for its disk, so a snapshot of that size holds up its other regions while it is saved.
