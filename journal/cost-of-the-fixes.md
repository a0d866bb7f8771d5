# What the fixes cost in the city

Each bug's entry has its own cost. This is their sum in one workload: d486b28 and a665a9df in turn, three times each, on an idle machine of 32 cores.

    meridian bench city --servers 16 --seconds 15 --seed 1

| | server cores | memory, MB | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- |
| d486b28 | 9.7, 8.9, 9.1 | 2,580 to 2,631 | 134 to 135 | none |
| a665a9df | 9.8, 9.4, 10.0 | 2,747 to 2,827 | 134 to 135 | none |

Memory has grown by about 6%, and the median of the cores by 8%, which is about as much as the runs differ among themselves. Two earlier comparisons showed that nearly all of it came with the fixes up to b494d73.
The city has no attachments, events or faults, so it doesn't show what those now cost.

The fixes after b03d9c58 cost nothing that the same command shows. This was a virtual machine whose host was busy, so the cores vary more.

| | server cores | memory, MB | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- |
| b03d9c58 | 9.9, 10.7, 10.2 | 2,746 to 2,825 | 135 to 139 | none |
| 616e8446 | 9.6, 10.1, 11.1 | 2,755 to 2,841 | 134 to 136 | none |

## With hiccups

The scoreboard's `hiccups` row once had 1,409 missed deadlines after the fixes, where it had been clean before them. So we ran that seed on both sides, five times each in turn.

    meridian bench city --servers 16 --seconds 20 --tls --links 120 --faults hiccups --seed 2246479295

The machine was a virtual one. Each run's misses are followed by the seconds for which its cores waited for their host, in brackets.

| | missed deadlines | server cores |
| --- | --- | --- |
| d486b28 | 0 (0.3), 150 (0.8), 25 (1.3), 1,135 (1.3), 258 (2.4) | 13.0 to 14.0 |
| b03d9c58 | 21 (0.3), 0 (0.4), 93 (1.1), 1,191 (1.2), 7,292 (2.5) | 13.5 to 14.7 |

Both miss in four runs of five, and mostly miss more when the host is busy. The worst miss was 73 ms. So the fixes didn't bring these misses, though five runs can't show whether they added some.
A player who is 120 ms away leaves about 20 ms to spare at p99.9, and a hiccup takes 20 ms.
