# What the fixes of 0.2.0 cost

"Old" is e1bf98cf, which is 0.1.0. "New" is 738783b4 in the first series and 8b7a77c8 in the second, which have the same servers and bench.
The two ran in turn, three times each, with a fresh seed for each pair. Each series had a machine of 32 virtual cores (AMD EPYC) and 128 GiB to itself, but not that machine's host.

    meridian bench city --servers 16 --tls --seconds 20 --seed SEED
    meridian bench fleet --servers 6 --seconds 15 --seed SEED
    meridian bench city --side 4 --servers 6 --faults mixed --seed SEED

The bench was always the new one, with `--server-binary` for the old servers. These are the medians on a quiet host, where every run was valid and had no violation.

| | server cores | memory, MB | peer packets a second, for each server | sight lag at p99.9, ms |
| --- | --- | --- | --- | --- |
| city | 11.2 to 10.9 | 2,843 to 2,922 (+3%) | 5,129 to 6,937 (+35%) | 137 to 136 |
| fleet | 11.9 to 13.5 (+13%) | 2,718 to 2,865 (+5%) | 4,653 to 6,662 (+43%) | 150 to 155 |

The city's cores are the same, within the spread of the runs. The fleet's rose in each pair, by 18%, 13% and 4%.
No fix was timed by itself here. We guess that the packets are the questions and answers of [feed leases](feed-leases.md).

**On a busy host, the new servers did much worse in the fleet, in all three pairs.** That has not been traced.

## First series: a busy host

The old servers went first. No run gave a wrong answer: all violations were missed deadlines and refusals. `longest_pause_ms` was 0 in every run without faults, in both series.

| | seed | servers | valid | late | leaked | stale | refused | cores | lag at p99.9, ms | MB | packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| city | 936618926 | old | no (24.7%) | 12,599 | 15,346 | 1,162,681 | 34,319 | 14.65 | 5,475 | 4,081 | 6,242 |
| | | new | no (27.9%) | 6,178 | 6,229 | 1,018,155 | 141 | 13.52 | 584 | 3,795 | 6,312 |
| | 2562724093 | old | no (18.4%) | 2,926 | 4,865 | 375,483 | 1,986 | 12.44 | 365 | 3,553 | 4,893 |
| | | new | yes | 0 | 3 | 338 | 0 | 11.61 | 176 | 3,750 | 9,480 |
| | 4168078746 | old | yes | 0 | 0 | 0 | 0 | 11.37 | 143 | 2,840 | 4,881 |
| | | new | no (30.0%) | 12,123 | 10,266 | 1,502,519 | 5,034 | 12.63 | 901 | 3,478 | 5,743 |
| fleet | 936618926 | old | yes | 5,431 | 5,792 | 57,345 | 0 | 12.54 | 277 | 2,897 | 4,110 |
| | | new | no (12.5%) | 403,849 | 397,609 | 3,455,094 | 38 | 12.67 | 806 | 3,316 | 4,062 |
| | 2562724093 | old | yes | 5 | 5 | 97 | 0 | 11.39 | 188 | 2,927 | 4,540 |
| | | new | yes | 55,998 | 52,381 | 116,627 | 0 | 13.38 | 1,063 | 3,134 | 5,649 |
| | 4168078746 | old | yes | 1,216 | 1,354 | 21,031 | 0 | 12.20 | 261 | 2,766 | 4,369 |
| | | new | no (2.5%) | 241,306 | 238,036 | 2,338,432 | 0 | 13.22 | 684 | 3,235 | 4,454 |

In brackets is the share of the timed part in which a worker of bots was over 100 ms behind in reading. The limit is 1%.

The machine's cores waited for their host for 236, 192 and 76 s in the old servers' turns, which took about 100 s each.
They waited for 427, 401 and 425 s in the new servers' turns, which took about 185 s, with the faults below. So the new servers may have had the worse moments, or may have less to spare. These runs can't tell which.

This is what the bench says of the worst miss in each valid run. During each, another process on the machine also woke 15 to 17 ms late.

| run | misses in | overdue, ms | a thread of views |
| --- | --- | --- | --- |
| city, new, 2562724093 | one second | 32 | stalled for 22 ms on one server, and 52 ms on another |
| fleet, old, 936618926 | six seconds | 588 | stalled twice for 35 ms, in steps of 60 ms |
| fleet, old, 2562724093 | one second | 51 | took steps of 42 to 68 ms |
| fleet, new, 2562724093 | nine seconds | 1,620 | took steps of 45 to 49 ms, and stalled for 31 ms |
| fleet, old, 4168078746 | two seconds | 162 | took steps of 42 to 50 ms, and stalled for 31 ms |

With `--faults mixed`, all three runs of the new servers were valid, and had no violation.

| seed | longest pause, ms | cores | lag at p99.9, ms | MB | packets |
| --- | --- | --- | --- | --- | --- |
| 936618926 | 1,782 | 2.80 | 136 | 1,097 | 3,932 |
| 2562724093 | 1,678 | 2.89 | 148 | 1,037 | 3,647 |
| 4168078746 | 1,684 | 2.78 | 142 | 1,041 | 3,765 |

## Second series: a quiet host

To learn whether the fleet had become worse, we ran the comparison again on a fresh machine, with the new servers first, and the fleet before the city.
Its cores waited for only 0.8 to 2.6 s in a turn. Every run was valid, and had no violation. The seeds were fresh again, so those of the first series have not been run on a quiet host.

| | seed | servers | cores | lag at p99.9, ms | MB | packets | the busiest thread's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| city | 1428415706 | new | 11.12 | 138 | 2,941 | 6,964 | 0.39 |
| | | old | 11.29 | 136 | 2,909 | 5,129 | 0.40 |
| | 1322116202 | new | 10.92 | 136 | 2,889 | 6,899 | 0.38 |
| | | old | 10.96 | 137 | 2,843 | 5,223 | 0.39 |
| | 2363924136 | new | 10.83 | 136 | 2,922 | 6,937 | 0.39 |
| | | old | 11.18 | 137 | 2,820 | 4,974 | 0.39 |
| fleet | 1428415706 | new | 14.51 | 165 | 2,964 | 6,662 | 0.78 |
| | | old | 12.33 | 150 | 2,819 | 4,493 | 0.76 |
| | 1322116202 | new | 13.47 | 155 | 2,865 | 6,698 | 0.74 |
| | | old | 11.93 | 148 | 2,718 | 4,704 | 0.67 |
| | 2363924136 | new | 12.36 | 150 | 2,789 | 6,441 | 0.68 |
| | | old | 11.91 | 150 | 2,717 | 4,653 | 0.64 |

In the fleet, the busiest thread is always one of views, and it has little to spare in either version.

## Exports under load

On the quiet machine, `meridian up --servers 16` ran the new servers without TLS, with a world of 8 × 8 regions. One export followed another throughout the timed part. A second run, on a fresh cluster, had none.

    meridian bench city --seconds 15 --seed 2363924136 --join URLS
    meridian export e.jsonl --server URL

| | valid | violations | sight lag at p99.9, ms | ack at p99.9, ms |
| --- | --- | --- | --- | --- |
| 17 exports of 268,750 objects, of which none failed | yes | none | 138.6 | 135.2 |
| no export | yes | none | 134.6 | 134.7 |

So the 250 ms held. That is one run each, on loopback, where [an export's pause](one-instant.md) is at its shortest.

The city was not run for its default 60 s on 16 servers, nor on 256 servers in slowed time.
