# L90. A drill that is repeated at the live directory replaces the world

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A drill's commands were run a second time, in a shell that named the live directory. With the live servers off, `restore-directory` gave that directory to the drill. The world lacked all 78 changes since the copy, and a true folder was refused as an older copy. With the live servers on, `status` said that each of them had halted, and to move its folder aside.

**Cause.** A drill's folders have a later identity than the live ones, so the directory looked like one from a backup. And a halted process was named only by its server's name.

**Fix.** A directory that has a ledger is not restored while a server offers an older generation of a folder than that has reported there (`Directory::check_generation`). `status` gives both addresses of a halted process that is not at its name's.

**Tests.** The two that use `drill_repeated_at`, in `crates/directory/src/member/tests/drills.rs`.

**Cost.** None. An empty directory can still be restored from any copies.

**What is left.** A drill that has run for longer than the live world has since the copy can't be told from a world that has moved. Such folders halt, and don't exit.
