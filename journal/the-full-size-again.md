# The full size, again

## The question that only separate machines can answer

[The last runs](where-the-time-goes.md) were invalid and late. Since then [the coordinator goes by seats, and a takeover is no rush](the-city-at-rest.md), and [a robbed machine gives its work away](stolen-cpu.md).
**Does the city now stay at rest on 256 machines, and what do its remaining misses wait for?** One machine plays that size only in slowed time, with no stolen CPU and no network, and no smaller cluster has 255 peers.

Last time most machines had four cores, for a server, its bots and two tunnels. Each of a server's threads then waited for a core for a seventh of the time. So these have at least six.
Machines that lose CPU are reported [as before](the-rig.md#machines-that-lose-cpu).
