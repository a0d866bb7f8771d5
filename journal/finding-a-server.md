# How a client finds a server again

## Problem

After a machine fails, its clients must be exact and writing again within 3 s. A frozen or powerless
machine sends no reset, so 1.5 s of that goes on noticing silence. The other servers may still be
redirecting to it, and it may be first in a new client's list for days. One connection attempt that waits
on it spends the rest.

## Options

Each row is `crates/client/src/dialer.rs` with its constants changed, run through the simulator's seeds 0
to 1,499 at commit 3e781be. The figure is each run's longest pause after a fault, in virtual time, for
the runs in which one machine fails at a time and a pause is reported (283 to 290 of them).

| how attempts are made | median | 90th percentile | runs over 3 s |
| --- | --- | --- | --- |
| One at a time, 4 s each | 1,439 ms | 5,560 ms | 61 |
| One at a time, 500 ms each | 1,339 ms | 2,811 ms | 26 |
| Raced: another starts after 300 ms | 1,304 ms | 2,732 ms | 27 |
| **Raced, and after 50 ms if a mere guess hasn't opened its socket** | 1,244 ms | 1,743 ms | 8 |
| The same, but following redirects to a server that has just failed | 1,244 ms | 1,810 ms | 8 |

## Choice

The bold row. A short timeout does as well as the plain race here, but would lock out a player whose
TCP, TLS and WebSocket handshakes take over 500 ms. In a race a slow attempt can still win. The race is safe
because a Hello commits to nothing: only the Watch does, and it goes to one server. The price is up to
four handshakes for one reconnection on a distant link.

It leaves one slow case. If a server is healthy but clients can't reach it, the others go on redirecting to it,
and a login on its land took 270 to 470 ms to be kept elsewhere (seeds 775 and 1,095). Giving redirects only
50 ms too would mend that, but might scatter a dead server's viewers whenever their heir is slow to accept
them. That was not tried.

The logic is one `Session` with no sockets or clock, so the bots, the simulator and the Rust SDK run the
same code. The TypeScript SDK is a second copy, held to the first by shared byte vectors and the checker.

Unanswered changes wait in a `BTreeMap`. A ring would be faster, but one change stuck on a stopped region
would pin all the answered ones behind it. `cargo bench -p meridian-client` gave 230 to 350 ns a change
through 4 sessions, and 440 to 540 ns through 25,000, on a busy machine. That is a quarter of a core
at 700,000 changes a second, so the ring was never built.

## Wrong guesses

- **That 300 ms was soon enough for a rival.** It is for recovery, but a *new* login whose first address is
  long dead then misses its own 250 ms. The simulator showed it, and the 50 ms rule came from that.
- **That refusing redirects to a suspect would matter much.** Once attempts race, it is worth under 70 ms
  at the 90th percentile.
- **That silence means failure.** A WebSocket shows only whole messages. A scan or a first frame that
  takes over 1.5 s on a slow link looked like a dead server, and the next server was asked for the same, for
  ever. This was found by reading the code, and no run on loopback would have shown it. Now each connection
  that stalls straight after its Welcome doubles the time that the next one gets.
