# What the fixes since 0.2.0 cost

We ran `scripts/brief city --servers 16 --tls --wobble 20` on 6ca4472b and ae830dbc in turn, on 32 cores of a shared host. Each run had a new seed, and each commit its own bots and checker.

| commit | seed | valid | late / leaked / stale | server cores | bytes an update | memory, MB | wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6ca4472b | 732787504 | no | 550 / 575 / 109,927 | 11.88 | 4.7 | 2,414 | 223 |
| ae830dbc | 1177043407 | yes | 0 / 0 / 0 | 10.01 | 4.6 | 2,382 | 16 |
| 6ca4472b | 2626142823 | yes | 0 / 1 / 0 | 9.97 | 4.6 | 2,323 | 28 |
| ae830dbc | 3891044436 | yes | 0 / 0 / 130 | 11.32 | 4.6 | 2,378 | 197 |
| 6ca4472b | 2190883243 | yes | 0 / 0 / 0 | 9.28 | 4.6 | 2,345 | 13 |
| ae830dbc | 3932590571 | no | 2,133 / 2,301 / 425,501 | 11.17 | 4.7 | 2,649 | 121 |

In the valid runs, bytes are the same and memory is 2% higher. The host was too busy to settle CPU: the quiet run of ae830dbc took 0.4% and 8% more than the two of 6ca4472b.

The runs with many misses are those that waited for the host, which doesn't prove that it caused them. The last run displaced 2,598 views, and the others 4 to 10. We did not trace that, or the one leak.

## On a quiet host

We repeated that last seed, 3932590571, on 6ca4472b and 5b0cb1e8 in turn. All six runs were valid and clean.

| commit | server cores | memory, MB | displaced views |
| --- | --- | --- | --- |
| 6ca4472b | 10.53, 9.42, 9.67 | 2,384, 2,334, 2,339 | 415, 2, 3 |
| 5b0cb1e8 | 9.58, 10.74, 9.94 | 2,370, 2,419, 2,366 | 2, 557, 3 |

The medians are 3% more CPU and 1% more memory, both within the older commit's range. Each commit had one run that displaced hundreds of views, so that is not new.

## With leases, appraisals and portions

Seed 77102 ran on 6ca4472b and 4159c512 in turn, on a quiet host.

| commit | violations | server cores | memory, MB | worst teleport lag, ms |
| --- | --- | --- | --- | --- |
| 6ca4472b | 0, 1 leak, 0 | 9.92, 9.71, 9.81 | 2,337, 2,340, 2,341 | 83 to 107 |
| 4159c512 | 0, 0, 0 | 10.42, 10.42, 10.89 | 2,453, 2,457, 2,461 | 140 to 178 |

The medians are 6% more CPU and 5% more memory, and the ranges don't overlap. One run of 4159c512 had a worst sight lag of 441 ms, against 242 to 248 in the others. We did not trace it.
