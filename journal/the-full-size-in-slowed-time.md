# The full size in slowed time, with the crowd's owner killed

    meridian bench concert --side 32 --servers 256 --tls --links 40 --wobble 20 --seconds 10 --faults kill --slow-time 18

One run of a11ccadf on 32 quiet cores, with seed 2474022810. The limits are [those of the first table](where-the-time-goes.md#method). 0.3.0's figures are from a model-run check of it, whose exact arguments we don't have.

| | the limit | 0.3.0 | a11ccadf |
| --- | --- | --- | --- |
| misses | none | 4,019 | **724** |
| the servers' cores | about 66 | 294 | 257 |
| sight lag at p50; p99; p99.9, in ms | 95 | 118; 225; 256 | 107; 192; 233 |
| the answer to a change, the same | 43 | | 39; 147; 183 |
| the kill's own trouble, in s | 5 are allowed | | 2.9 |
| the busiest front; views; host | | 82%; 96%; 85% | 82%; 74%; 74% |
| the mean front; views; host | | | 44%; 26%; 22% |

Of the servers' samples in a profile, the fronts had 43%, the views 25%, the hosts 21% and the disks 4%. No function had over 3% of them.

**The kill was clean, and the return was not.** All misses came in the 2 s after the dead server was started again. It needed the logs of 11 regions, the crowd's among them, from the two servers that had them. Their hosts had turns of 35 and 48 ms, and one commit took 180.
Our profiler ran in about those seconds too, so some of the misses may be its doing. Followers that are behind have since been given [one allowance](a-hosts-turn.md).

The crowd's owner was 67% busy, where the goal is half. A fifth of its work was for four other regions that it led.
