# Sockets: links between servers, and clients' connections

## Problem

A partition must cost no more than its own length. TCP doubles its wait after each loss, so a
connection that sat through a partition may sleep for as long again after it has healed.

On the client side, a server has thousands of connections that each carry about ten small messages
a second each way. There the cost is system calls, wake-ups and idle buffers, not bytes.

## Options

**Links.** Two `Peers` in one process, in a network namespace of their own, each sending a packet
about every 20 ms. The loopback device was taken down and brought up again. The figure is the time
from then until a new packet had passed each way; one run each, on a machine busy with builds.

| partition | leave it to TCP | give up after 800 ms unacknowledged, redial every 250 ms |
| --- | --- | --- |
| 0.3 s | 414 ms | 382 ms |
| 0.9 s | 692 ms | 245 ms |
| 2 s | 1,283 ms | 99 ms |
| 3.5 s | 3,250 ms | 188 ms |
| 7 s | 6,301 ms | 15 ms |
| 14 s | 12,661 ms | 229 ms |

The two differ by one socket option, `TCP_USER_TIMEOUT` (`PATIENCE` in `peers/link.rs`). Over eleven
lengths from 0.1 s to 14 s the worst with it was 382 ms. Heartbeats on each link would do the same
job, but 256 servers have 32,640 pairs, and the mesh has heartbeats of its own; that was not built.

**Clients.** `tungstenite`'s own socket copies each message into a buffer that it keeps, and keeps
a read buffer for each connection. We did not measure it; we use only its parsers.

## Choice

- The kernel decides that a link is dead. Either server may dial; both read every link and send on
  the newest, so there is no tie-break to get wrong. The option exists only on Linux.
- Links always use mutual TLS. There is no plain mode to leave on by mistake, or to test twice.
- A message to a client is one `writev` of a header and the caller's bytes. Reads go into one buffer
  for the whole thread, and a short read is taken to mean that the socket is empty.
- Settled clients are on a poll that nobody sleeps on, which is asked once a step. Arriving ones are
  on another, and are served at once.
- The pool of threads is woken only when the first jobs of a step show that the rest will be slow.

## Wrong guesses

We first gave only links a time limit. But a server keeps an avatar alive for as long as its
connection is open, and clients need send nothing. So a client that lost power would have left its
avatar standing until TCP gave up, about 15 minutes later. This was found by reading, not by a test.
Clients' sockets now give up after 20 s.

We also took running out of files to be a matter for the listener alone, which waits and tries again:
with the limit at 200 and 1,000 connections pending, a server used no more CPU than when idle. But the
log needs a new file now and then, and a failed write stops the server. So anyone who could connect
could have stopped it. Clients now get at most nine tenths of the files.
