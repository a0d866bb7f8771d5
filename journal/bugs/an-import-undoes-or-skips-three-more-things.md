# An import undoes a deletion or a change of access, and skips reserved values

**State:** fixed.

**Found by** a model tester of the operators' tools, on 0.3.0's real processes.

**How it showed.** Each time the import succeeded, and named nothing.

1. One run created a gem, the game deleted it, and an overlapping run created it again.
2. It pinned a player to a layer that the game had just withdrawn. And its revocation ended a pin that the game had just set.
3. A top speed in the new world kept all of a player's reserved values out. A deal's other outcome in the new world stayed.

**Cause.** A creation had no date to be judged by. A pin and a revocation each looked only for the repeal of their own kind. Any rule counted as all rules, and a keeper doesn't say whether it has taken a restored outcome.

**Fix.** A record notes when an import created it, and a run that read the id's home before then doesn't create that life again. A pin yields to any later grant or withdrawal of its layer, and a revocation to a pin. A limit on movement keeps only the file's limit out. The import reads outcomes back, and [names all that it skips](l301-an-import-drops-gold-without-a-word.md).

**Test.** The last four in `crates/cli/tests/operating/slow_imports.rs`.

**Cost.** Eight bytes of memory in each record, and on disk one, or eight if it was imported. Nine more in an import's creation. A deletion is remembered for ten minutes, so a run that waits longer for its file can still undo one.
