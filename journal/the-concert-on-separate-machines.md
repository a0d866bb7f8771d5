# The concert on separate machines

## The question

One machine now holds 20,000 fans. At [the full size](where-the-time-goes.md) the same crowd was late before any fault: its owner's host was 85% busy, three helpers were full, and machines that lost CPU kept their fans.
Since then [the owner is cheaper](the-owners-thread.md), [servers get seats by their cores](the-city-at-rest.md), and [a robbed machine gives its work away](stolen-cpu.md).

**Do those make the crowd hold on real networks and really stolen CPU, and what does its owner's death cost there?** One machine has neither.
The smallest rig that asks it has the whole crowd in a city of 8 × 8 regions. A machine's network carries the frames of 1,000 fans, so that takes 22 servers and six to spare, and 22 machines for the fans.
Machines that lose CPU are reported [as before](the-rig.md#machines-that-lose-cpu).

## The run

This is one run of df5e615c, on 59 shared EPYC machines of 4 to 7 cores. It cost 31 core-hours.

    meridian bench concert --side 8 --servers 28 --machines 59 --machine-mb 105 --seed 7601 --seconds 60 --tls --links 40 --wobble 20 --faults kill-owner-and-cut --serve-arg=--feed-fan-out=4 --rig ...

| | |
| --- | --- |
| **verdict** | **Valid, and late.** Nothing was lost, wrong or out of order |
| viewers; the servers' cores | 38,750; 47 |
| misses; without the seven machines that lost CPU | 1,670,532; 1,556,654 |
| late enters and leaves; late states | 9.4%; 2.6% |
| sight lag at p50; p99, in ms | 159; 475 |
| each fault's own trouble | 5.1 s and 5.0 s, which is all that a fault excuses |
| the crowd's owner before the kill: its host; a commit | 66% busy; 16 ms. At the full size they were 85% and 80 ms, with more subscribers and a fan-out of 5 |
| views that opened, a second | **1,290** |
| frame bytes relayed; bytes an update | 20%; 8.8 |

**The answer is no.** The owner is no longer the limit, and the views never settled. From the end of the set-up to the end of the run, 800 to 2,000 opened each second, also before any fault.
Each brings a whole set, and is relayed until its client has followed. So helpers sent up to 110 MB a second, and their threads of views were 55 to 75% busy before they borrowed any.

Five servers were found slow, one of them twice, and each gave all of its views away. **None was among the machines that lost CPU to their hypervisors.** They had five cores, which they shared with their bots. On the three that still had work just before the kill, each thread waited for a core for a sixth to a third of the time.
All other servers were in the team by then, so that left the rest fuller.

## Again

Since then only a patch that is wrong is put right, and a client follows its view to a busy server. **Do the views now settle on separate machines?** That decides whether the concert is worth another run at the full size. The rig is the same, with at least six cores for each server.

This is one run of 34cc793f, with the seed 7711, on 64 machines of 4 to 8 cores. It cost 29 core-hours.

| | df5e615c | 34cc793f |
| --- | --- | --- |
| verdict | valid, and late | **invalid, and late** |
| machines that lost a fifth of their CPU for a time | 7 | **32 of 50** |
| misses; without those machines | 1,670,532; 1,556,654 | 1,573,042; 871,449 |
| late enters and leaves; late states | 9.4%; 2.6% | 8.5%; 2.6% |
| views that opened, a second; frame bytes relayed | 1,290; 20% | 779; 12% |
| each fault's own trouble, in s | 5.1; 5.0 | 6.1; 5.0 |

**The run can't say whether the views settle**, since the hypervisors took so much. Six servers were found slow, and each gave about 1,700 views away. Members that lost nothing kept their counts within about a tenth from the first second to the last.
Those had loads of 60 to 75, so a theft of a third tips any of them. And one that had lost half of its CPU stayed for 25 s at a load of 100 to 170, since its team didn't count as at ease. On such machines a crowd needs fewer seats a server.
