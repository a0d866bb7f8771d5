# L140. A slow import hangs a child on another object with its parent's id

**State:** open. It came with the fix of [L61](l61-import-undoes-a-grant.md), which stays, since L61 undid acknowledged grants.

**Found by** a model tester who tried to break that fix, on real processes. It was run once on each build.

**How it showed.** A parent was deleted, and its id used again, while an import read a slow pipe. The import hung the file's child on the new object, and reported success. 884e1b1f refuses.
`--replace` also counted objects that were deleted or changed during the pipe as there already.

**Cause.** The import compares the file with the world as it was before the file was read. No proviso names a parent's life.

**Fix.** None has been tried. A child's creation should name the life that it expects of its parent.

**Test.** None yet.
