# L21. An export to a pipe reports success, and can't be imported

State: fixed.

**How it showed.** `meridian export /dev/stdout | gzip` ended with no error. The import of that backup later said "nothing was loaded: line 42: expected value". `salvage` did the same.

**The cause.** The line that says how many objects were written went to the standard output too, and so became the backup's last line.

**The fix.** That line goes to the standard error if the file is the standard output (`announce` in `cli/src/export.rs`). To mend such a backup, delete its last line.

**The test** is `an_export_to_a_pipe_is_nothing_but_the_backup`, in `cli/tests/operating/backup.rs`.
