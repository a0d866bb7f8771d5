# L10. Files and folders aren't synced

State: fixed.

**How it showed.** In an emulated power cut, the file that `salvage` had written was empty, after the operator had deleted its source as the guide says. An export's
name was lost. A young world lost its whole log on every server, because nothing had synced the names in `log/`. An export also replaced a file of mode 0600 by one of 0644,
and two exports at once wrote to one draft.

**The cause.** Six places each had their own way to write a file, and most left out a step. `meridian keys` and the directory's folder had the same gap, though nobody had reported it.

**The fix.** One small crate, `files`, now makes every folder and replaces every file that must last. It syncs the contents, the name, and the names of the folders above. It keeps
a replaced file's permissions, and locks its draft, so a second writer takes another. A server syncs `log/` and the tally at each start.

**The tests** are in `cli/tests/operating/durability.rs`, which preloads a library that notes what each fsync has covered, and in `files/src/tests.rs`. `salvage` is checked in `recovery.rs`.

**The cost** is a few more fsyncs when a server starts.
