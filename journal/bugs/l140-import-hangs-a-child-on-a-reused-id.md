# L140. A slow import hangs a child on another object with its parent's id

**State:** fixed. It came with the fix of [L61](l61-import-undoes-a-grant.md), which stays, since L61 undid acknowledged grants.

**Found by** a model tester who tried to break that fix, on real processes. It was run once on each build.

**How it showed.** A parent was deleted, and its id used again, while an import read a slow pipe. The import hung the file's child on the new object, and reported success. 884e1b1f refuses.
`--replace` also counted objects that were deleted or changed during the pipe as there already.

**Cause.** The import compares the file with the world as it was before the file was read. No proviso names a parent's life.

**Fix.** A child's creation names the life that it expects of its parent (`Proviso::MissingChild`). That is the life which the world had when it was read, or else the one that the import gives it.
The region that has the parent checks it as it commits. If the id has another life, the import puts the child down, names the id, and fails. It refuses servers that are too old to check.

`--replace` reads the world once more before it changes anything. What it meant to keep, and has since been deleted or changed, is named and no longer counted as there already. A second run puts it back.

**Turned down.**

- Only reading the world again after the file. An id can be used again after any reading.
- Having `--replace` bring back what went meanwhile. An import undoes nothing that others have done since it connected, and a test holds it to that.
- A new field in `Proviso::Missing`. Logs of format 12 have that variant, and a new one leaves them as they are.

**Test.** `a_child_is_not_hung_on_another_object_that_takes_its_parents_id_meanwhile` and `a_replacement_names_what_is_deleted_or_changed_meanwhile_and_a_second_run_puts_that_back`, in `crates/cli/tests/operating/slow_imports.rs`.

**Cost.** An import keeps 16 more bytes for each parent. `--replace` reads the world twice, unless it keeps nothing.
