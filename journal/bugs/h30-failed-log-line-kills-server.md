# H30. A log line that can't be written kills the server

State: fixed. Found by a model tester of the operator's tools, on real processes.

**How it showed.** With their logs' reader gone or their logs' disk full, two servers aborted when they logged the third's crash.

**The cause.** The logger reported its failure with `eprintln!`, which panics. So did every command's `println!`. A reader that only hung would have blocked whichever thread logged.

**The fix.** A thread of its own writes the log, drops what it can't, and later says how many lines are missing (`cli/src/log_writer.rs`). The command's printing never panics: it finishes its work, and then fails if its answer was lost (`cli/src/output.rs`).

**What was given up.** With a writer that never waits, as in `tracing-appender`, a server that exits on a failed fsync would lose the line that says why.

**The tests** are in `cli/tests/operating/logs.rs`, and in `log_writer.rs` for a reader that hangs.

**The cost.** A log that begins to hang holds a thread up once: for 10 ms, or for a second over an error. Beyond 4,096 waiting lines, lines are dropped.

**What a tester broke.** The last error was printed outside the log's thread, so a server with a full disk and a hung log never ended. It now goes through that thread.
