# Evening a team out without making anybody late

## Problem

When a crowd's killed owner came back, its fans missed deadlines for over ten seconds, which no fault excuses. The kill itself cost over 5 s.

    meridian bench concert --fans 14000 --servers 8 --tls --wobble 20 --seconds 28 --faults PLAN

The plan kills the busiest owner at 2 s, for 12 s. Each build had three runs, in turn, on 32 threads of an EPYC.

A view ends before its next one begins, and that one begins in a step's spare time. The returning server was sent about 220 fans a second, and every other member's patch shifted too.
The others' median load went from about 75 to over 100, and some views waited 1 to 3 s for a turn. The budgets were made for a server that must be rid of views, and here none was in trouble.

## The change

A move is pressing only if its server is behind, or far over its share. Any other is paced by the size of its set at the taker, which makes a fan nearly six times as dear as before, and leaves in one step of three.

| | before | paced |
| --- | --- | --- |
| stale states after the return | 153,622; 280,390; 102,076 | 0; 1,513; and one run that was late before the kill, while its machine lost CPU |
| the returning server's views, 11 s after it | 2,171 to 2,452 | 514 to 875 |
| the kill's own trouble, in s | 5.9; 5.1; 4.3 | 5.2; 5.1; 7.5 in that run |

The price is that a team takes about a minute to be even again.

## A member with little slack

The slower pace changed the course of the story in which a helper loses a third of its CPU, and one state was 1 ms late. That helper, at a load of 80 to 90, was still being given views to even the counts, and each took it over 100.

| rule | lucks with a miss |
| --- | --- |
| No view goes by choice to a later member that has a load of 100 | 1 of 4 |
| Also pass a member over from 100, while its team is under 75 | 1 of 4, with 14 misses |
| **No view goes by choice to a later member that has a load of 75** | none of those 4, and none of 4 more |

## What is not mended

**The kill itself still costs about 5 s**, where the goal is 2. The others' median load is 115 to 195 for three seconds, and we estimate that more views move by choice then than the dead server had.
5e0aaed7 passed no member over for being as late as the rest of its team, and moved views four times more slowly then. In the runs below it displaced 4,226 to 4,577 views, against 4,371 to 5,070, and missed as many deadlines. We took it out.

**2,000 logins a second into a moving crowd don't get in.** With `--fans 14000 --fan-logins-per-s 2000 --servers 8`, about 4,500 came in the first three seconds, and then about 500 a second. Some were still outside after 25 s, with two kills in that time.
In six runs the median login took 0.7 to 6.3 s, and running viewers had 35,000 to 290,000 stale states before any fault. The median server's load was only 55 to 80. We haven't traced it.

On 16 servers in time slowed three times, before these changes, 20,000 fans had 354 misses with their owner killed and then a helper. The two troubles lasted 3.7 and 3.0 s.
