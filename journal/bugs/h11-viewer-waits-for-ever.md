# H11. A viewer waited for ever, and was told nothing

State: fixed.

**How it showed.** A server's host thread blocked in writing to a log that nobody read. Its front went on telling its clients that it was alive, and their sets stood still. Or only the link between two servers' fronts was down, and a viewer whose view was beyond it got no frames.

**Cause.** Nothing watched the host. And heartbeats go only between hosts, while a session waited for its view with no limit.

**Fix.** A front that has heard no heartbeat from its own host for 1.5 s counts its server as stalled, as it does for stuck views. It sends its clients elsewhere, and takes no more (`node/src/front.rs`).
A session whose view has answered none of 20 polls, on a server that is well, sends its client to that server. If the client stays, it is sent to any other (`session/src/redirects.rs`). Neither counts time for which the front itself stood still.

**Tests.** The last two in `node/src/front/resume_tests.rs`.

**Cost.** A broken link between fronts costs each such viewer about 2 s and a new connection. A client that ignores redirects still waits.
