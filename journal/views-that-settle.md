# Views that settle

## Problem

The concert on eight servers [had become worse](the-concert-at-the-edge.md#against-the-first-round), and on 28 servers [its views never settled](the-concert-on-separate-machines.md).

## The slower evening out, alone

`concert --servers 8 --tls --wobble 20 --seconds 15`, with fresh seeds, in turn on 32 threads of an EPYC. The rival is 6eda687e with [that one change](evening-a-team-out.md) undone. We read each server's metrics every second.

| | 6eda687e | the old pace |
| --- | --- | --- |
| misses, in thousands | 3,498; 1,892; 1,113 | 885; 326; 323 |
| views shed while the fans logged in | 2,800 to 5,200 | 4,300 to 6,700 |
| clients whose frames were relayed, in the timed part | **660 to 1,240** | 50 to 340 |

There were two causes.

- **About 2,200 fans log in before their team is ready**, and open on the usual server, wherever they stand. At a third of the pace they were still leaving it when the show began.
- **A client was not asked to follow its view to a server with a load of 100.** At its edge every server of the concert has that, so each view that moved was relayed for good, which made both servers later. We had not suspected this.

Now the pace goes by the two servers' slack: all of it under a load of 60, and a quarter from 90. What a member that lacks many fans is sent stays as slow as it was. A client follows its view unless that server is overloaded.

## Why 28 servers never settled

The simulator thins a crowd out a hundredfold, so there a member has ten fans. `balancer/src/balancer/tests/concert.rs` has all 20,000, with the concert's places and gaits, a city and the stage's writers, and takes seconds.
A steady crowd did settle in it. But while three of 24 members were found slow and came back, as five were on the real machines, every server gave views away as fast as it might.

**Whenever one patch was wrong, all were made even again.** They lie in a row along the curve, so all the cuts between two of them shifted. One member that came back, or that took a slow server's city on, moved several times its own views.
The cuts that should have stayed were also laid anew on each count, and wandered.

Now only a member that is wrong is put right (`stretches.rs`). The others may go half their tolerance beyond their quotas for it, so the nearest few are enough. Each transfer is priced in the views that it moves, and a far taker gets a stretch of its own if that is cheaper.
A transfer that ends a small stretch is the cheapest, so a member that returns gets its old land back with no rule for that.

These are moves in that test, for two lots. Each row adds to the last.

| 24 servers | the first 30 s of the show | 42 s with three members slow | stretches at the end |
| --- | --- | --- | --- |
| 6eda687e | 10,900; 10,000 | 23,100; 23,900, and 4,000 to 5,600 fans still astray | 24 |
| paced by slack, with no limit for a member that lacks many | 9,700; 9,200 | 36,000; 28,400 | 24 |
| and only wrong patches put right | 6,700; 7,900 | 17,800; 17,000 | 46; 43 |
| **and with that limit** | 7,900; 8,000 | 14,900; 15,600 | 42; 41 |

We estimate the floor of the second column at 13,000: the members' own views and their cities' go and come back, the stand-ins make room, and 60 fans a second stray.
**The price is about two stretches for each member**, whose cost in shared work we haven't measured. Eight servers keep one each until one is lost.

The first column is mostly what the team's last steps of growth leave to do. A booking avoids those.

## Together

The same command, on another EPYC.

| | the old pace | all of it |
| --- | --- | --- |
| misses, in thousands | 1,715, invalid; 203; 139 | 311; 194; **none** |
| core-seconds that the host withheld | 11; 2; 1 | 4; 1; 0 |
| clients relayed | 30 to 590 | 15 to 50 |
| the servers' cores | 18.2 to 18.6 | 18.4; 18.5; 17.4 |

So the regression is gone, and **the concert is still at its edge**. The clean run's loads were 80 to 87, and it sent 6.0 bytes an update. The others' were 105 to 160, with 6.6.

## A helper that gets no fans

With these changes one story had four states that were under 1 ms late. A slow server with a busy city had been enlisted, and paid for the mirror, though it was too full to get any fan. Such a server is no longer asked.

## On separate machines

One run of 34cc793f on 28 servers opened 779 views a second, where df5e615c had opened 1,290, and relayed 12% of its bytes, for 20%. **It was still late**, with 8.5% of its enters.
32 of its 50 machines lost a fifth of their CPU or more. Seven slow servers, a kill and a cut each took about 1,700 views away and back, which is nine tenths of the 34,000 that moved.

It also had over a dozen small teams for regions of the city. A late stand-in counts itself overfull, and founded those though it had a thousand fans to give up. One that has another server's fans now founds none for that.
A late stand-in also takes its peers' seats to be as dear as its own. In the balancer's concert, one that decided on the crowd itself grew its team from 18 to 47. That no longer holds for a team of more than four.

## Wrong guesses

- **That the team chased noise in its counts.** A steady crowd was cut again a few times a minute, and moved only its strays.
- **That the limit on what a member is sent could go too.** Without it a returning member was sent 160 fans in 3 s, which its test forbids, and more views moved in all.
