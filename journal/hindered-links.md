# Cutting, slowing and narrowing links

## The problem

The bench's proxy had a listener for each ordered pair of servers, and two threads for each link. For 256 servers that is 65,280 listeners, and a process may have 20,000 open files. It refused more than 32 servers.
It couldn't delay a link either, and nothing in the bench could narrow a player's.

## Between servers

| option | verdict |
| --- | --- |
| Proxy only the victims' links | The victim `busiest-owner` is known only when the fault is due. Not built |
| Hold bytes inside each server, by the preloaded library | It would have to fake edge-triggered events, and the server under test would no longer be the real one. Not built |
| The kernel's `netem` and firewall | They need root, and their clocks can't be slowed. Not built |
| A listener for each pair, spread over processes | Each would take one of the machine's 28,000 ports for outgoing connections. Not built |
| **One listener, and a loopback address for each pair** | Chosen |

All of 127.0.0.0/8 is loopback, so the address that a server dials can name both ends. The listener is bound to the loopback device. Each four servers dial through one process, which then has at most 12,300 sockets with 512 servers.
The servers need only `--route`, so the first release's work too.

- **256 servers**, with time slowed 24 times on four cores: the 64 processes took 1.3 GB beside the servers' 11. Cutting the busiest owner off paused for 2.1 s.
  Seven states were late just after the healing, behind a commit of 286 ms on the server that had come back. Whether the proxy's share of those four cores caused that is not known.
- **Against the old proxy**, on `--faults mixed` with six servers and one seed: the six faults' own trouble was 1.1, 2.8, 2.9, 1.1, 1.1 and 1.5 s, and had been 1.1, 3.2, 2.7, 1.0, 1.1 and 1.5. Both runs were invalid, on a busy machine.

One flaw remains from the old design. A dial to a dead server is accepted and closed, and not refused. A server that takes a refusal for a death will notice a kill later behind the proxy, so the scoreboard times kills without it.

## To players

A worker could count a narrow link's delay on paper, as it does a round trip. But the server's socket would then always drain, and that socket's queue is the thing under test.
So a thread of the worker reads the server's socket at the link's rate, and hands the bytes to the bot over loopback. The receive buffer and the packet size are set before the handshake:
loopback's own packet of 64 kB holds 1.7 s of a link of 300 kbit/s.

Among 1,000 walkers at that rate, the first release's states were 4.6 s old at p99.9, and answers took 4.1 s at p99. A trial over a link whose IP packets were rationed had found 4 s.
