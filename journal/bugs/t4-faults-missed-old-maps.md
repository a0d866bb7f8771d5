# T4. Replication's random faults never had an old map or a failure domain

State: fixed.

**How it showed.** 100,000 runs of random faults had passed while [L1](l1-old-disk-rolls-world-back.md), [L2](l2-two-votes-in-one-domain.md) and [L7](l7-acknowledged-on-one-disk.md) were there.

**The cause.** Every server that started was given the present map, every server was in the cluster from the first moment, and none shared a domain.

**The fix** is a second set of random faults, `replication/src/tests/wider_faults.rs`. The first set and its seeds are as they were. The new one adds:

- A map in each data folder, which a backup copies. A server may start on it, on an older one, or have none and wait. Servers talk only with those in their maps.
- Growth from one server or a few, servers that are forgotten and run on, and worlds that begin on one rack and are spread out later.
- Failure domains, which die or are cut off whole.
- Orderly stops, long pauses, and a hung process that is replaced and then wakes, to take turns with its replacement.
- Forced recoveries, which may be ordered twice, cut short by a crash, or overtaken by a later one.

Each run insists that every lineage has one history, that no entry is committed in one domain once the region has had two, that a recovery which is called safe holds every committed entry,
and that healing ends with every copy in place and no operator. An old folder that knows of no other server is forgiven what it commits alone, but no other server may ever take that.
It leaves out the one case that L1's entry says can't be helped.

**On the old rules**, as the test was first written, 117 of the first 1,003 seeds failed: in 18 an old disk's log spread (L1), in 81 an entry was committed in one domain (L2), in 11 on one disk (L7), and 7 didn't end whole.

**On drafts of the new rules** they found these mistakes. The last was in the old rules as well.

| mistake | harm |
| --- | --- |
| A recovered region took a second voter from its own domain for enough. | a commit in one domain |
| After a crash in a forced recovery, the survivor waited for the copies that it had overruled. | stuck |
| Two of four voters could now go on alone, but a recovery without them was still called safe. | loss |
| A voter restarted alone by an entry that its partner never had, so a recovery on the partner was called safe. | loss |
| A server that was joining or being drained wasn't asked to take a recovered region's second copy. | a commit on one disk |
| A recovered copy restarted on a map from when the world had one copy, and waited for no second. | a commit on one disk |
| A wiped voter never found a leader that the placement didn't name, and that leader waited for it. | stuck |
| A report that had been on its way for seconds let an old disk restart alone, or made a recovery look safe. | fork, or loss |

**On the rules as they are now**, `SEEDS=400000..500000 cargo test -p meridian-replication changing_cluster -- --nocapture` passes. Those runs had 27,029 old folders of a one-server world, 34,226 forced recoveries and 712,245 voters added.

**The cost.** The test takes about 25 seconds of one core.
