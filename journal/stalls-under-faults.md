# Stalls under faults, traced

## A region that seemed to stop for 3.7 s

On [64 machines](packets-on-separate-machines.md#side-16-again-after-the-redesign), changes took 3.7 s to commit while a dead server's copies were replaced and another server was cut off. We suspected Raft: a change of voters that needed the server that was cut off.

Each server's metrics, second by second, said otherwise.

- The owner, server 63, committed every entry within milliseconds throughout.
- Of 64 gateways only one had requests waiting, that of server 60. Its mirror then got 3.7 s of server 63's feed at once, by a rewind.
- Just then two other servers relayed 20 packets each, and they were the first choices of relay for that pair.

So one TCP connection had stopped, just as the repair sent a burst over it. We don't know why it did, since the run kept no logs. The server that was cut off had no part in it.

**Why it lasted.** A burst marks a link as congested for 3 s, and signs of life then take [a second connection](bugs/h1-large-entry-sets-off-elections.md). Those counted as words on the link, so it was bypassed only after the 3 s.
But a link that is only congested goes on delivering bytes, and the receiver sees that. Now signs of life excuse a link only for 200 ms after its last byte, which allows for one lost segment, or if there is no third server. A stuck link is bypassed after 0.4 to 0.5 s.

**Why there was a burst.** The repair [moved a third of all copies](placement.md#a-repair-that-moved-a-third-of-all-copies), where a twentieth of those would do.

## A full city with mixed faults

One more run of `city --servers 16 --tls --faults mixed --seed 914043`, at 4510c716, was invalid and had 730,000 misses. Its machine waited 108 s for its host. Nearly all began 5 to 11 s after the kill, the freeze or the cut.
The worst two had waited 7.8 s for their viewer's turn, and under 0.2 s for the commit and the feed, while threads of three servers were stalled for over 100 ms at a time. So that run was short of cores.
It didn't show the earlier run's wait in a feed, which is still not traced.

## A drain after a blackout, and a crash beside a slow disk

Each is one run of a thin city on a busy machine.

| run | result |
| --- | --- |
| Five servers are all killed, and one is retired 9 s later | No miss, though the run was invalid. So the audit's misses were not reproduced. |
| One of five servers has 20 disk operations a second, and another is killed 6 s later | Clean, with 285 ms of trouble. The slow disk had given up its copies. |
| The same on three servers | The trouble lasted for all 9 s of the kill, since the copies had nowhere to go. |

## A recovery that left a region stopped

`recover` made its plan from one status, in which a region might be between two leaders. It now gives such a region up to 5 s.

A server lists a recovery in the ledger before it carries it out. If the answer to that write was lost, it did nothing, and all copies counted as passed over. A pause was enough for that, since it interrupts any read that has a timeout.
The read is now repeated. And whatever loses the answer, the server looks whether the ledger has its recovery.
