# A crowd of 50,000

## The result

**It never got in.** This is one run of df5e615c on 32 idle threads of an Ice Lake Xeon, whose host withheld 286 core-seconds in nine minutes.

    meridian bench concert --fans 50000 --outfits 10 --servers 24 --tls --wobble 20 --slow-time 4 --seconds 14 --faults PLAN

The plan would have killed the crowd's owner. 11,800 viewers logged in within 4 s, and only 5,300 more in the next two minutes, when we stopped it. The seed was 3419673724.

## Where the time went

We read each thread twice during the stall. The shares are of slowed time.

| | |
| --- | --- |
| the machine | about 10 of its 32 threads were busy, so it was not short of cores |
| one host | full, though under 2,000 changes came in a second. It was another server's at each reading |
| threads of views | about 11 of the 24 were over half full, most with borrowed threads, and sent under 2 million updates a second together. The others were nearly idle |
| fronts | those of the same servers were 40% busy or more |

So the servers were busy with something other than frames, and the team didn't grow. **We haven't traced it.**

A second run, on a machine that was busy with other work, was slow from its start. The dearest functions in its views were those of `admission`, which judges the objects that may not be sent yet. Its regions changed leaders six times in 50 s, as "too busy".
Our guess is that each new leader, or each new helper, has the half million objects of the crowd sent again, while every viewer goes through what is held back in each turn.

[A later entry](dressed-crowds.md) has what it was.
