# A bench for the whole world

## The problem

`city --side 32 --servers 256` has 300,000 viewers, 4 million objects and 6.4 million changes a second. It was to run on up to 250 machines, each of which carries about 30,000 packets a second, and be checked on one with 8 cores and 32 GB.
The bench had run a quarter of that. Reading it with those runs' figures showed what would fail:

| part | on 64 machines | worked out for 55 s on 250 |
| --- | --- | --- |
| the checker's memory | 88 million changes fitted | 350 million, at 72 bytes for each version. Every player's submissions were kept until the end, at about 140 more: over 50 GB |
| reading the logs | 3 passes | 11, each of which read all 33 GB |
| packets at the conductor | 10,400 a second, measured | 40,000, of which 25,000 are the workers' pulses. Every machine's pings go there, so all would have looked full |
| setting the clocks | errors of 14 and 17 ms, with 320 workers asked at once | 1,250 at once |
| metrics | 90 MB, read from one server after another | 400 MB, and a round of several seconds |
| one worker dies | no figures at all | likelier |

## The checker

| option | |
| --- | --- |
| Each worker checks its own changes | Not built. Witnesses see about half of all objects, so half of the tracks would still cross the network, by a new protocol |
| Keep only the tracks that a witness may see | Not built. That is half of them, with no bound |
| A smaller `State` | Not built. It touches every rule, and might halve the memory |
| **Pack a track when its answers have been judged, and unpack it when it is read** | Chosen |

A `Column` reads as a `Vec`, so no rule changed, and a wrong guess about what a witness needs can cost only memory. A row that its delta doesn't give back exactly is kept whole, so a new field needs no new code. With it came three more changes:

- A first reading finds which ids each log has, and which objects are ever parents. A pass then reads only its own logs, and an avatar that carries nothing is judged in its pass.
- A witness still tests every object, but against a small array of boxes first. A teleporter has a box for each stay. With one box around all of its stays, `sees` and one closure took a fifth of the check.
- Submissions are read into one list and sorted by object afterwards, so that an answer finds its change in the cache. With a quicker number parser, that took a small city's check from 13.0 to 10.5 s of CPU, in one pair on a busy machine.

Every story of the checker's tests is now checked in one pass and in three, and the reports must agree. Two recorded runs with many misses, one with outfits, got the same counts from the old checker and the new.

## The conductor

Pulses come every 100 to 500 ms by the size of the crew, and a meter's every 5 s. Over 130 machines, each pings half as often. Sixteen clocks are set at a time. One thread reads each 48 servers' metrics, which are kept as one archive: 14 MB for two minutes of 256 servers.
A worker that is lost after the start makes the run invalid, but the run goes on. The costs are printed before the check begins.

## What ran

On one EPYC of 32 cores, with d6da7c3e's servers:

    meridian bench city --side 32 --servers 256 --tls --seconds 6 --slow-time 16 --seed 1753322603

**It was valid, and no promise was broken.** It took 702 s and at most 81 GB. Sight lag was 149 ms at p99.9, and 240 at most. At full speed the servers would take 253 cores and the bots 101. A server exchanged 7,731 packets a second with its peers.
Set-up took 14 s of the slowed clock, and reading back 3.5. Six seconds is short, and slowed time makes disks and the network seem 16 times faster.

Checking its 105 million changes again on 8 cores took 124 s and 14.8 GB, with huge pages and before the teleporters' boxes. We didn't run the old checker on it.

`scripts/cluster-bench` ran 256 servers and 536 workers in 140 network namespaces, at `--scale 0.01` with etcd, a kill and a cut. Servers were ready in 16 s, workers in 4 more, and the clocks agreed within 0.15 ms.
But the machine was full, and the cluster never caught up: 627,000 changes were refused or late, and reading back didn't end in its 60 s. With 40 servers, the same plan ended in order.

## Wrong guesses

- **That workers should go first on a shared machine** (05bd4896). In that rehearsal they had a niceness of -10. They kept their schedule on 15 cores, and left the servers 11, so nothing but the pings said that the machine was full. It was taken out again.
- **That an idle worker is free.** Those 536 had next to nothing to play, and took 3% of a core each, for waking 250 to 500 times a second.
- **That the dressed concert hung in the checker.** It hangs in set-up. In a run on a starved host, the servers stopped letting viewers in at about 10,200, but took a few more now and then, so the bench never called it a stall.
  Set-up now fails when a hundredth of it takes a minute, and says how many were let in.
