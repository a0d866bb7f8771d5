# One verdict on a server's health

## Problem

A server judged itself by its own threads and its own disk. So one with 150 ms on its links kept its regions, which were 670 ms late a minute on, while `meridian status` said that all was well. With 300 ms, a player with a private layer got no frames.
A disk of 30 to 70 ms kept its votes, so a crash elsewhere missed deadlines for as long as it lasted. And slowness reached Raft through eight calls, one of which reported a slow leader as deaf.

## Options

1. **Each peer judges the server by how late its answers are, and they vote.** One measure would cover everything. But an answer is also late when a server is busy with a crowd, which moving would not mend, and the peers can't tell that from a want of CPU. Not built.
2. **The server judges itself, with its peers as witnesses.** Heartbeats carry an echo, so each pair knows its round trip from host to host. A peer blames this server if their round trip is 40 ms or more, and four times that peer's usual one. Chosen.

The second keeps the rules by which slow servers rest and return, which [took many runs to settle](slow-machines.md). If the whole network is slow, nobody's usual round trip is short, so nobody is blamed.
The quickest sample of half a second counts, so a pause is no delay. Samples that shared their link with over a megabyte are dropped, so a large snapshot is none either.

A disk now counts from 25 ms, by the clock and not by ticks, and is compared only with peers whose heartbeats are fresh. Either defect makes the server slow, if the others have room, and moves its copies too.

## Results

| case | before | now |
| --- | --- | --- |
| Five real servers, one with 400 ms each way on its links | late a minute on | no region late at the first look, 6 s on |
| The same with 300 ms: frames in 20 s for a player with a private layer | none | 200 |
| Simulated: 25, 150 or 400 ms each way, or an fsync of 30 to 120, 100 to 400 or 600 to 2,400 ms | | The cause is named and all regions have moved within 3 s, and the copies within 6 s. A kill 4 s after the onset breaks no promise. |
| Simulated: all five servers have the slow links, or the disk of 30 to 120 ms | | No server is found slow. |

The stories are in `slow_servers.rs`.

## What went, and what didn't

Raft is now told of health by one call, `set_health`. Three mechanisms went with [the new liveness](liveness.md): the heartbeat that slowed with the cluster's size, the host's separate sign of life to its front, and the owner's lease.

**No [control loop that reacts to load](control-loops.md) was deleted**, and two were added: messages for a host that isn't reading are gathered, and a server that is behind tells its clients to dial no spares. The network joined the loop by which a slow server rests.
Ceding and the followers' paces choose among servers that are all well, by how busy a crowd makes them. The verdict says nothing of that, so it can't replace them.

## Left

- In a cluster of three, the copies have nowhere to go (H22).
- A server that is simply 40 ms from all the others counts as slow for good, and is given no work while they have room.
