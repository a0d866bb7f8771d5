# L34. A flipped bit in the last write undoes an acknowledged change

State: fixed.

**Who found it.** [The journal](l11-start-destroys-damaged-log.md) admitted it. A model tester then showed it on real processes.

**How it showed.** A change was acknowledged, the power failed, and one bit of that write was flipped. The server started without the change, said nothing, and gave its version to another.

**The cause.** The tally was synced twice a second, and any damage to a last write that it didn't count was taken for a tear.

**The fix** has three parts (`replication/src/disk`).

- One flipped bit anywhere in that write is mended first: in its records, its lengths, its footer or a checksum.
- A tear leaves a sector of zeros. A write with sound lengths, a sound footer and no such sector is damaged, however many bits are wrong.
- A log with an only copy syncs its tally before a write counts as saved, so no damage at all can pass for a tear there.

Elsewhere, a last write that loses a whole sector after its fsync, or several bits of its lengths or footer, still looks torn. That disk is then an old one, which its region masks.
It takes the same on [both disks that had the change](two-old-disks.md) to lose it. A second fsync for every write in every cluster would close that, and was not chosen.

**The tests** are in `replication/src/tests/last_write.rs`. Those of the first two parts failed before the fix. The third part has no test of its own.

**The cost.** A write to an only copy, as in a world of one server, takes two fsyncs in place of one. That was not timed.
A disk that leaves garbage in a torn write is taken for damaged, so an only copy on it asks for an operator.
