# What the fixes cost in the city

Each bug's entry has its own cost. This is their sum in one workload: d486b28 and a665a9df in turn, three times each, on an idle machine of 32 cores.

    meridian bench city --servers 16 --seconds 15 --seed 1

| | server cores | memory, MB | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- |
| d486b28 | 9.7, 8.9, 9.1 | 2,580 to 2,631 | 134 to 135 | none |
| a665a9df | 9.8, 9.4, 10.0 | 2,747 to 2,827 | 134 to 135 | none |

Memory has grown by about 6%, and the median of the cores by 8%, which is about as much as the runs differ among themselves. Two earlier comparisons showed that nearly all of it came with the fixes up to b494d73.
The city has no attachments, events or faults, so it doesn't show what those now cost.
