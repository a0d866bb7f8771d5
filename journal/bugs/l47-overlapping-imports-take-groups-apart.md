# L47. Overlapping imports take groups apart

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** One import was started twice. The second run put 17,314 of 20,000 wheels down loose.

**Cause.** It took each `DUPLICATE_ID` for a stranger's object, and hung nothing on that.

**Fix.** The region refuses an import's creation differently if an import has made the id an object that is alike. That counts as present.

**Turned down.** Reading each such object. A client has 64 reads under way, and a world may have millions of objects.

**Test.** `two_runs_of_one_import_that_overlap_take_nothing_apart`, in `crates/cli/tests/operating/area_groups.rs`.

**Cost.** None.
