# S5. Strangers with no secret can kill a server, or shut the directory

State: fixed.

**The peer port** took 1,024 connections that had yet to prove who they were, whatever the limit on open files. With a low limit and a flood of the clients' port as well, the log couldn't open a file, and the server stopped.
Such connections now get a quarter of the files that clients leave spare (`server/src/open_files.rs`). When those are taken the oldest is closed, once it has had 250 ms, so idle strangers can't keep real peers out either.

**The embedded directory** took 4,096 connections, turned the newest away, and had a timeout only for each read. A byte a minute kept each one open.
A handshake now has 4 s in all. At most 256 can be under way, and the oldest makes room for the newest.

The tests are `idle_strangers_get_few_files_and_keep_no_peer_out` and `strangers_in_mid_handshake_keep_nobody_out_and_are_dropped_however_they_trickle`.

A flood that opens 256 connections to the directory in the time of one honest handshake can still spoil that handshake. The security guide says to put the usual defences in front.
