# S10. A client with no token has 4 MiB decoded

State: fixed. Found by a model tester of security, on real processes.

**How it showed.** Six connections each sent an `AskAfter`, and then two million empty changes. The server took over 1 GB, and its players froze.

**The cause.** The socket raised its limit after the first message, which it took for the Hello.

**The fix.** The socket has no stages. Before each message, and for the headers of one that has begun, `Clients::pass_messages` asks the session whether the client is still a stranger.

**What was given up.** The socket can't wait to be told of the Welcome, since a client may send a long message in the same read as its Hello.

**The tests** are in `server/tests/server/strangers.rs`.

**The cost.** None. The session is asked only about messages of over 16 KiB.
