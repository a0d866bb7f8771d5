# H202. A world of 0.2 MB fills a volume of 100 MB, and its server then fails at every start

**State:** fixed, and the fix since [replaced](h301-the-log-fills-its-volume.md). `replication/src/tests/disk.rs` shows it.

**Cause.** The engine deletes nothing below 128 MB, and our own rewrite waited for a quiet log. Both must write before they can delete.

**Fix.** The writer looks at the volume each time that it has used a sixteenth of the free room. If the log is mostly garbage and takes more than is left, the writer rewrites it there and then. A lower threshold for the engine would not have done, since its thread looks only twice a second.

A ballast file, which a start would delete, could also mend a volume that another program has filled. It was dropped: every server would pay for it, and that program's files can be deleted.
