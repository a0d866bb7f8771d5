# What the fixes cost in the city

Each bug's entry has its own cost. This is their sum in one workload: d486b28 and a27a572 in turn, three times each, on an idle machine of 32 cores.

    meridian bench city --servers 16 --seconds 15 --seed 1

| | server cores | memory, MB | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- |
| d486b28 | 9.8, 8.5, 11.0 | 2,570 to 2,629 | 134 to 139 | none |
| a27a572 | 9.5, 10.9, 11.2 | 2,722 to 2,824 | 134 to 137 | none |

Memory has grown by about 6%. The median of the cores is a tenth higher, but the runs differ by more than that among themselves. The city has no attachments, events or faults, so it doesn't show what those now cost.

The later fixes added nothing that this workload shows. These are three more runs of each, in turn.

| | server cores | memory, MB | sight lag at p99.9, ms | violations |
| --- | --- | --- | --- | --- |
| b494d73 | 10.6, 10.2, 11.1 | 2,709 to 2,779 | 134 to 143 | none |
| aa4d2d9 | 10.7, 10.0, 10.6 | 2,771 to 2,846 | 134 to 136 | none |
