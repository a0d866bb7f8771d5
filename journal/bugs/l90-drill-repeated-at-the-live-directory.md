# L90. A drill that is repeated at the live directory replaces the world

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A drill's commands were run a second time, in a shell that named the live directory. With the live servers off, `restore-directory` gave that directory to the drill. The world lacked all 78 changes since the copy, and a true folder was refused as an older copy. With the live servers on, `status` said that each of them had halted, and to move its folder aside.

**Cause.** A drill's folders have a later identity than the live ones, so the directory looked like one from a backup. And a halted process was named only by its server's name.

**The first fix** refused while a server offered an older generation of a folder than had reported there. That was a guess: a drill that had run for longer than the live world since the copy passed it, and took the directory.

**Fix.** `restore-directory` fills only an empty directory, and writes only if the ledger's key is still absent. Nothing tells a directory from a backup from a live one that a drill reports to, so the operator says which by emptying it.
`status` gives both addresses of a halted process that is not at its name's.

Generations stay for their other use, which is to refuse an old copy that would take a silent server's name at a new address.

**Tests.** The two that use `drill_repeated_at`, in `crates/directory/src/member/tests/drills.rs`.

**Cost.** One more step for a directory that was put back to before a recovery.
