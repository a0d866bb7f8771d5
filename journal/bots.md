# Bots that can be believed

## Problem

Every figure rests on the bots. They share a machine with the servers, must submit 600,000 changes a
second on time while reading everything that 25,000 viewers are sent, and must cut a cluster in
pieces without root. The same bots must later run on many machines. A harness that falls behind, or
that the server can recognise, measures nothing.

## Options

These were weighed on paper. Only the chosen ones were built, so there are no numbers for the rest.

**Who makes the script.** Each worker could generate it from the seed, and play its share. Then each
holds all of it (gigabytes for the whole land, by estimate), and a script folder must be copied to
every machine. Or one conductor makes it, and sends each worker its tracks.

**Who reads what.** Each worker could play a slice of everything. Or each does one kind of work:
driving objects, skimming frames, or decoding them as a witness.

**Partitions.** Firewall rules need root. Hooks in the server would mean testing other code than we
ship. A proxy needs only a way to tell each server where to dial its peers.

## Choice

One conductor, and workers of one kind each. Local workers use the same socket, clock check and
messages as remote ones, so the path for several machines is run by every benchmark.

A worker is one thread. It looks at its schedule between any two reads, and sleeps rather than wait on
its sockets. Lag is counted from the scheduled time, so a late bot only ever counts against the server.

Partitions go through a proxy with a port for each ordered pair of servers. A cut holds bytes and
closes nothing. Dropping the connection would have been simpler, and kinder than any real network:
it is the queue arriving late that found the worst bug below.

What the first fault runs found (`churn --scale 0.05 --witnesses all`, and `city --side 4`, on 6 servers):

- **A waking server stalled its leaders.** After a 7 s pause it answered all its queued heartbeats at
  once, and the Raft library sent up to a megabyte of log for each answer. Three servers' host threads
  stopped for 0.92 to 0.99 s, and healthy regions held elections. With one answer counted for each
  heartbeat, the longest stall in the same scenario was 80 ms (one run each, on a busy machine). The
  simulator can't see this, since its work takes no time.
- **A tick of 100 ms locks onto changes at 10 Hz.** A rider and its cargo change at the same moment,
  through different servers, and arrive a step or two apart. If the rider's frames fall in that gap,
  they all do: one cup was wrongly in a set for 3.4 s. Four of seven plans had `late` from this.
  Viewers that move over 0.6 m between frames now get a tick of 80 ms, which walks through every
  phase. Short grazing misses remain. A slow walker with a load exactly on the threshold could still be hit.
- **A session that was taken over from afar froze for 570 ms** before it was closed. The server waited
  for a moment when it had no change under way, and a client at 10 Hz was always in step with the check.

After those fixes, each of the seven plans was run once on `border --scale 0.5`, `city --side 4` and
`churn --scale 0.05 --witnesses all`, on 6 servers with fresh seeds (48a42df; an otherwise idle 32-core
machine, three or four runs at a time). All 21 were valid, and none broke a promise of the first table.

| plans | longest pause, over the three workloads |
| --- | --- |
| `kill`, `wipe`, `rollback` | 0.86 to 0.98 s |
| `pause` | 1.74 to 1.86 s |
| `partition`, `mixed` | 1.95 to 2.07 s |
| `blackout`, which is down for 2 s | 2.73 to 2.94 s |

Nineteen had no violation at all. The `city` under `kill` (seed 3100466201) had 2 `stale`, at 251 ms.
Under `mixed` (seed 2153188241) it had 3 `leaked` and 4 `stale`, with a worst sight lag of 277 ms. Both
came about 2.6 s after a restart, which is when viewers move back. Our reading, from the code and
not from a trace, is that a viewer could set out just before a frame was due, and then wait for its
new server too. So a redirect that isn't urgent now rides with the viewer's next frame. The matrix has
not been run again since.

## Wrong guesses

- That a machine with builds running could judge the timing promises. At a load of 60 to 100,
  `city --side 4` had a sight lag of 290 to 430 ms at p99 while the bots still kept their schedule, so
  the runs counted as valid. On an idle machine it was 127 ms. `valid` speaks for the bots alone.
- That `nice` would keep background work out of the way. Linux's autogroups share the cores between
  sessions first, whatever their processes' niceness.
- That the second pause was noise too. It came at the very moment of waking twice, which noise doesn't.
- The first test of that fix passed without the fix. Its yardstick was ten times too long.
