# H37. On etcd, only a server's first restart keeps its votes

State: fixed.

**Who found it.** A model tester of operations, on real processes.

**How it showed.** A server was restarted twice with SIGTERM, and another died during the second restart. Every region stopped for good.

**The cause.** Taking a note leaves an empty value. etcd's gateway leaves that field out, and we took the answer for garbled.
A key is read by its prefix and then picked out by its whole name, so `server-1` was never given the note of `server-10`. But that one's empty value spoiled its read too.

**The fix.** A missing value is an empty one (`directory/src/store/etcd.rs`).

A start that failed, as on a log that it couldn't open, also used up the seats. They are now fetched only after the folder and the sockets are open.

**The tests.** `every_stop_can_leave_a_note_whatever_notes_were_taken_before`, in `launcher/tests/directory.rs`, failed on a real etcd before the fix.
`a_start_that_fails_leaves_the_servers_votes_for_the_next` is in `cli/tests/operating/lifetime.rs`.

**The cost.** None.
