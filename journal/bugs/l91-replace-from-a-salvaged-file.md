# L91. `--replace` from a salvaged file empties the regions that it lacks

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** One server's folder of five was salvaged, and an area was put back from that file. Every object in the seven regions that the server had never held was deleted.

**Cause.** A salvaged file's header claimed the whole world.

**Fix.** The header lists the regions that had no copy, and `--replace` refuses an area that reaches into one.

**Test.** `a_salvaged_file_deletes_nothing_in_the_regions_that_its_folder_never_held`, in `crates/cli/tests/operating/one_area.rs`.

**Cost.** One more field in the header. A file that an earlier release salvaged lacks it.
