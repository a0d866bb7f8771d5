# The second slot stays

## The problem

Hosts and disks take 2.7 to 3.0 cores in `city --servers 16 --wobble 20 --tls`, against a floor of 0.7. In one quiet profile, about 45% of a host's time went on packets and TLS, and about 22% on regions and feeds.
The rest was flat, down to functions that only read the clock. So a host pays mostly for each turn and each packet, which find the caches cold.

A step needs one entry for each region, one fsync, and about seven turns. It had 1.5, 2.1 and 12. On 64 separate machines it had 2.2, 4.4 and 16.
Some gateway's batch nearly always missed the first slot, and got [a second](fewer-packets.md). Views usually step as soon as the first entry has come, so we thought that nobody saw the second any sooner.

## The options

All are in ba1fd156, behind `TRIAL_` variables. Each row is one valid run on four cores of a busy machine, in a build without LTO.

    meridian bench city --side 4 --servers 4 --tls --wobble 20 --seconds 4 --witnesses 40 --slow-time 3 --seed 915120

| design | a server's entries, fsyncs and packets a second | host and disk, busy | state age at p99.9 | misses |
| --- | --- | --- | --- | --- |
| **A second slot for any late batch** | 286, 116, 1,532 | 25%, 7% | 232 ms | 43 |
| None, if the host has had batches for 16 steps in a row | 200, 70, 1,264 | 21%, 5% | 196 ms | 0 |
| The same, and the slot closes up to 4 ms later if batches have lately needed that | 203, 67, 1,247 | 23%, 5% | 204 ms | 4 |

The later slot took 10 ms off the median answer, but nothing off the tail. And hosts whose slots close at different times share fewer fsyncs: `city --servers 16 --scale 0.1` made 81 a second on each server, from 54.

The last two rows also had two changes to the host's naps. It slept through the hop before its slot, and a call that it had already answered no longer cut a nap short.
In the thin city those left its turns at 452 a second, from 453, so neither was kept.

Ten runs of the full city, on a machine whose host withheld about seven cores, were all invalid. Their entries fell from 276 to 292 a second to 215 to 230. We have no valid figure for its cores.

## The choice

We chose the second row (ff4d414a), and then ran the trial with `--links 120`.

| | state age at p50, p99 and p99.9, in ms | misses | fsyncs a second |
| --- | --- | --- | --- |
| `--scale 0.6`, seed 915122, with the second slot | 157, 224, 233 | 9 | 84 |
| without | 167, 238, 263 | 700 | 59 |
| Full scale, which overloaded the machine, seed 915121, with it | 237, 381, 410 | 213,000 | 113 |
| without; invalid | 322, 686, 792 | 341,000 | 94 |

These are single runs, but distant players have no slack to sell. So the rule was removed, and hosts and disks cost what they did.
Only [a batch that has time to spare](packets-by-kind.md) waits for the next step.

## What was left

- **Cheaper fsyncs.** A loop of 15 kB writes on a busy disk took 400 µs of CPU for each, as the log makes them, and 280 to 290 with direct writes into a file of zeros. That would save about 0.15 cores, and need a file layer of our own.
- **Smaller records.** Room for one receipt and not two would save 64 bytes of 312, about 50 MB of the city's 2,900. An object with two changes in flight would then need an allocation.

## A wrong guess

One slot had cost distant players 13 to 18 ms once before, and we took that figure for outdated. But busy views step only at their last look, which is probably late enough for the second entry.
The gain in the first table's tail may have been only the machine's changing load.
