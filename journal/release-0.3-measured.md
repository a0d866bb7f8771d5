# Release 0.3.0, measured

These runs are of the release's servers (315b508d). [The scoreboard](../docs/testing/benchmarks.md#the-scoreboard) has its goals, and [another entry](the-full-size-again.md) the full size. Every run that was made is here or there, and none was made again.

## The city against earlier versions

Each pair ran in turn for 10 s, on 32 idle threads of an EPYC, and each version had its own bots. All twelve runs were valid and clean. A cell has the earlier version's figure, and then that of 0.3.0.

    meridian bench city --servers 16 --seconds 10 --seed SEED

The pairs with c9aa2778 add `--tls --wobble 20`.

| against | seed | servers' cores | MB | bytes an update | sight lag at p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| c9aa2778 | 7731 | 10.44; 9.68 | 2,319; 2,405 | 4.6; 4.5 | 149; 138 |
| | 7732 | 9.60; 9.46 | 2,320; 2,414 | 4.6; 4.5 | 152; 144 |
| | 7733 | 9.74; 9.33 | 2,334; 2,390 | 4.6; 4.5 | 146; 138 |
| e02dc49 | 7741 | 10.80; 9.24 | 3,094; 2,353 | 7.70; 1.48 | 178; 146 |
| | 7742 | 10.03; 8.69 | 3,101; 2,359 | 7.70; 1.48 | 148; 140 |
| | 7743 | 10.00; 9.00 | 3,284; 2,330 | 7.66; 1.46 | 147; 139 |

**The city takes 93 to 99% of c9aa2778's CPU, where the goal was 70%.** It takes 3% more memory, and its sight lag is about 9 ms shorter. So the new features cost a city that doesn't use them less than the rest saved. They were not timed alone.

## Against Colyseus

`benchmarks/colyseus/compare 2 7760 3` played 1,172 viewers in turn, on an Ice Lake Xeon. Tests ran beside the first pair.

| pair | cores: Colyseus; Meridian | MB | sight lag at p99.9, ms | promises |
| --- | --- | --- | --- | --- |
| 1 | 4.48; 1.00 | 1,398; 239 | 518; 136 | Colyseus's bots were late, and it broke several. Meridian broke none |
| 2 | 3.82; 0.77 | 1,297; 237 | 171; 133 | Neither broke any |
| 3 | 3.70; 0.86 | 1,336; 237 | 160; 132 | Neither broke any |

A core serves 4.3 to 5.0 times as many viewers as with Colyseus. The goal was 7.

## The concert

**It is not clean.** One run of 60 s missed 343,635 deadlines on 18.3 cores, with 7.9 more for its bots. The scoreboard stops at the first run that isn't clean, so there is no second.
c9aa2778 missed 47 to 51 million [on another day](the-concert-at-the-edge.md#the-result). Crowds of 4,000 to 16,000 were clean for 15 s.

Runs of 12 or 15 s with 20,000 fans were clean now and then, on 16 to 17.5 cores. [The last profile](idle-cores.md) has where the time goes: 7.1 cores in the views, 8.0 in the fronts, and 2.2 in hosts and disks.
With so little slack, a death or a leap in motion takes many seconds to work off.

## What the scoreboard lacks

It had 19 minutes, and needs about three hours. So no run in slowed time was made: 16 servers against 8, the other crowds, 50,000 fans, and the whole world on one machine. Neither were the squeezed concert and the two starved servers.
[Another entry](dressed-crowds.md#the-result) has one run with outfits, and [the check](the-check-of-0-3.md#deadlines) has starved servers.

The host withheld 139 core-seconds from the last six runs together: `internet`, `city-human`, `squeeze`, `city-uneven`, `slow-disk` and `crowd-still`. We don't know from which. It withheld 11 from all the others.
