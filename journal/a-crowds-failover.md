# A crowd's failover, and its rush of logins

## Problem

The death of a crowd's owner [cost about 5 s](evening-a-team-out.md#what-is-not-mended), where the goal is 2.

    meridian bench concert --fans 14000 --servers 8 --tls --wobble 20 --seconds 18 --faults PLAN

The plan kills the busiest owner at 2 s, for 10 s. We read every server's metrics each second, on 32 threads of an EPYC.

## Where the time goes

The crowd's changes flow again within a second. Then two things fill the seven other servers for about three seconds.

- **About 2,100 clients connect again**, and most then follow their views to a third server. The fronts go from 60% busy to 90%.
- **Every crowded viewer's distant objects go round 2.5 times as fast**, [so that changes which were held up are not overdue](three-seconds.md). Nobody had measured that in a large crowd. It adds about a fifth to the bytes of the worst second, the servers become late, and the returning viewers wait.

These are single runs of 4829523b, with switches (e380d90c), in the order of the column for the host. **The host grew quieter from run to run**, so that only the first three rows compare fairly.

| | core-seconds withheld | the kill's own trouble, in s | the median load, at its highest | MB of frames in the worst second |
| --- | --- | --- | --- | --- |
| as it was | 83 | 5.8 | 184 | 1,094 |
| no haste | 38 | 3.9 | 131 | 1,072 |
| as it was | 31 | 5.0 | 178 | 1,303 |
| a viewer that resumes counts as crowded at once | 15 | 4.4 | 153 | 1,368 |
| both | 2 | 3.4 | 106 | 1,084 |

So a server now hastens only if its load is under 50 when it loses the peer. The limit was 100. That limit itself was not run on real servers.
The second switch is not kept. It saved no bytes that we could see, and a floor would have to vouch that its viewer was crowded.

**The goal of 2 s is missed.** Without haste, a distant change that the outage held up may wait 1.6 s more for its turn.

**The owner's return is not always clean either.** In the second in which it took its city back, 250 to 460 views opened. The four quieter runs had 0, 4, 2,100 and 25,100 misses then.

## Why 2,000 logins a second fall to 500

In one run with `--fan-logins-per-s 2000`, the first 4,500 fans came at about 1,500 a second. From then on 3,000 to 4,700 logins a second were refused, while the median load was 51 to 65 and new views took 3 to 9% of the views' time.
So the line of new views was not the limit. We take it to be [the rule for a full cluster](no-room.md), which refuses while a quarter of all steps overrun. That run's overruns weren't kept. In a run in slowed time, they were 30 to 70% through the whole of such refusals.

Each refusal costs a handshake, and those make steps late too. The rule is unchanged. The run had no `--give-up`, so it doesn't show how the fans who were in fared.
