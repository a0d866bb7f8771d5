# L300. A rollback destroys things that it wasn't asked to

**State:** fixed.

**Found by** the reports `operator`, `studio` and `known` of a model-run check of 0.3.0, on real processes.

**How it showed.** A filtered run that was interrupted left 20,000 objects deleted, and its repeat succeeded. Other runs deleted what had been brought in, the parts of a spared car, and a tram under its rider. They hung a seller's sword on the rack that she had sold, set an old parcel over its buyers', refilled a chest that a deal had emptied, skipped parcels with `--layer`, and put a house back without its door. An id that had been created again for another owner was rolled back without `--undo-sales`.

**Cause.** Each exception had its own set of ids and its own reach, and no decision outlived the process.

**Fix.** [One plan](../one-plan-for-a-rollback.md).

**Test.** `random_rollbacks.rs` and `rollback_plans.rs`, in `crates/cli/tests/operating`.

**Cost.** A rollback does less by itself: a guest on a sofa holds up the whole house. The plan takes about 150 bytes of disk for each object. A deletion carries 12 bytes for each part, and no owners' names. Exports are still format 4, with one more field in the header of a partial file.
