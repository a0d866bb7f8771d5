# W49. Restoring an area strips a car that it spares

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** `import --replace` said that a repainted car, 700 m away, was left alone. But its wheels, which had turned, were deleted and put loose in the area.

**Cause.** Each part was judged by itself, though its root stayed.

**Fix.** An object that is left alone keeps its own parts, and they are named with it. That came with [L38](l38-area-restore-takes-groups-apart.md).

**Test.** `a_tram_that_drives_on_comes_back_whole_and_one_that_is_repainted_stays_whole`, in `crates/cli/tests/operating/area_groups.rs`. Its parts haven't turned. The tester's case, in which they have, passes on real processes.

**Cost.** None.
