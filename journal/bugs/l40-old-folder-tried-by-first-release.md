# L40. A folder that 0.1.0 has tried panics the server

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A world of an early format 4 or 5 never opened again once 0.1.0 had been started on it.

**Cause.** Two programs wrote each of those marks, and only the ledger's format told them apart. 0.1.0 converted the ledger, and then panicked.

**Fix.** If the snapshots and entries with those marks don't decode exactly, the two early forms are tried. The answer is saved, since the bytes that tell may be compacted away.

**Test.** `so_do_those_in_formats_4_and_5_whose_labels_the_first_release_has_raised`, in `crates/cli/tests/operating/upgrade.rs`.

**Cost.** Such entries are decoded twice at a start. A log whose bytes suit both forms is still replayed by the later one's rules.
