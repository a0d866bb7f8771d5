# H12. A server with a hung or failing disk still counts as a copy

State: fixed.

A server whose fsync never returned went on answering heartbeats, `/health` and the directory. A server whose fsync failed exited, and was started again every 2 s, and each short life wrote a report.
Neither was ever declared lost, so the next crash of another server stopped regions.

Nothing looked at the disk's thread, and any report counted as a sign of life.

Now a server whose write has taken 10 s stops giving its health. `/health` fails 5 s later, its reports end after another 5, and it is lost 30 s after that. It carries on if the write ever returns.
The coordinator also declares a server lost once it has started three times in 30 s or more without getting ready (`coordinator/restarts.rs`). It is taken back when one process has run for 15 s.

The status had a hole of the same kind: it counted every voter whose server reported. It now leaves out a voter that doesn't answer the region's owner, or has lost its vote in a restart. It also names regions whose working copies share a failure domain.

The tests are `a_server_whose_fsync_never_returns_says_that_it_is_stuck_and_counts_as_no_copy` on real processes, `a_server_that_keeps_starting_and_never_works_is_lost_until_it_stays_up`, and those in `directory/src/status.rs`.
