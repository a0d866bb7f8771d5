# Where the time goes at full size

## The question that only separate machines can answer

On 256 servers at full speed, with a kill and a cut: are the machines busy, do a few of them make a tail, or do they wait for each other?
One machine can play that size only in time slowed 16 times, which hides stolen CPU, real disks and the network. [The rig](the-rig.md) has been rehearsed on 21 machines, and says how those that lose CPU are reported.

## Method

Each column is one run of 32f9ab64, on the fresh seed 7501: `--side 32 --servers 256 --machine-mb 105 --seconds 60 --tls --links 40 --wobble 20`. The city had `--faults kill-and-cut`,
and the concert `--faults kill-owner-and-cut --serve-arg=--feed-fan-out=5`. The rig chose among 325 shared EPYC virtual machines of 4 to 8 cores, whose traffic goes through tunnels on those same cores. Both runs together cost about 450 core-hours.
We skipped the rehearsal of this commit on 256 servers in slowed time.

Requests' times are the checker's. For the rest, each machine read `/proc/stat`, its server's threads' `stat` and `schedstat`, and `/metrics`, every 1 to 4 s. So a phase's times are good to about a second.

The workload is a stream of fixed length, so its limits are a request's time and the cores.

- An answer needs the players' round trip of 40 ms, one of 2 ms between servers, and an fsync of 1.4 ms. A viewer's state needs a further hop, and half of a 100 ms tick on average.
- The cores are an estimate, from the floors that were worked out for the concert: 18 ns an update, 8.5 µs a frame to encrypt and send, and 3.4 µs a change to read, commit and mirror. We took ten frames a second for each viewer.

## The table

| | the limit | the city | with the concert |
| --- | --- | --- | --- |
| **verdict** | | **invalid, and late** | **invalid, and late** |
| lost, wrong or out of order; sessions ended | none | none; none | none; none |
| viewers; updates a second | | 300,000; 739 million | 320,000; 915 million |
| the servers' cores | about 60; 66 | 270 | 295 |
| **Requests**, in ms at p50; p99; p99.9 | | | |
| the answer to a change | 43 | 49; 232; 1,556 | 65; 986; 1,694 |
| the age of a state | 95 | 115; 580; 6,339 | 1,389; 2,923; 4,451 (a crowd's distant objects are refreshed less often) |
| sight lag | 95 | 132; 464; 4,573 | 342; 1,598; 3,042 |
| a teleport | | 207; 1,195; 3,157 | 236; 1,674; 2,880 |
| late states; late enters and leaves | none | 1.8%; 5.7% | 29%; 57% |
| misses; without the machines that lost CPU | none | 2,857,369; 1,807,183 | 53,873,135; 50,942,470 |
| changes refused or answered late | none | 608,678 | 3,605,366 |
| the kill's own trouble; the cut's, in s | | 6.8; 10.2 | 11.3; 8.5 |
| **Phases**, in s until half; 90%; the last of the servers | | | |
| from the servers' start until each is ready | | 5; 5; 6 | 3; 3; 10 |
| from the first login until each has a viewer | the bench's pace | 2; 5; 7 | 2; 5; 11 |
| from the first login until each has 95% of the viewers that it began the timed part with | the bench's pace | 21; 25; 38 | 28; 40; 53 |
| **Stages**, as each server's mean in ms: the median server; the 90th percentile; the last | | | |
| the fsync | | 1.4; 2.5; 12 | 1.3; 2.4; 17 |
| the commit | 3.4 | 9.3; 14; 59 | 9.0; 15; 197 |
| the feed to a mirror | 1 | 11; 19; 200 | 11; 27; 190 |
| a step of the views, of 20 ms | | 6.2; 13; 50 | 7.2; 18; 41 |
| **The machines' time**, bots included: the 230 with the quickest commits; the other 26 | | | |
| computing | | 23%; 24% | 24%; 26% |
| in the kernel, which we didn't divide between sending and the rest | | 32%; 33% | 34%; 36% |
| idle, while waiting for the disk | | 1%; 1% | 1%; 1% |
| withheld by the hypervisor | | 5%; **20%** | 3%; **13%** |
| idle, until the next step or packet | | 39%; 23% | 38%; 24% |
| **A thread's time** on those 230: computing; in the kernel; ready but waiting for a core | | | |
| the front | | 18%; 23%; 15% | 20%; 23%; 16% |
| the views | | 26%; 2%; 12% | 30%; 2%; 13% |
| the host | | 20%; 6%; 16% | 20%; 6%; 17% |
| the disk | | 1%; 6%; 9% | 1%; 5%; 9% |
| helpers named; views moved without their avatars | none in the city | 45; 29,203 | 61; 51,401 |
| a server's packets a second with its peers | the goal is 3,000 | 6,147 | 7,428 |
| machines whose network was full | none | 42 | 113 |

## Why the last were last

**The city's trouble is a tail.** Its typical request takes at most 1.4 times its limit, and most machines have time to spare. The slowest 1% take five times or more.
**The concert's is not only a tail.** Over half of its enters and leaves were late, and 95% of its misses met no slow machine. It was late before any fault.

- **Slower machines.** In the city, 21 of the 26 servers with the slowest commits lost a fifth of their CPU in some 2 s, against 39 of the other 230. They had no more viewers than the rest. The worst two lost half, over the whole minute.
- **Their work moved far too late.** Those two were found slow 47 and 52 s into the timed part, where the goal is 3 s. Both still had all of their 1,100 viewers some seconds before its end.
- **One of them stopped altogether.** While it lost three quarters of its CPU, one step of its views took 11.7 s, and steps of its front 4.7 s. The changes that went in there took 16 s to commit, and were the run's worst misses.
  Losing three quarters doesn't explain so long a stall. We suspect [the rule that runs a starved server's host first](rounds.md), or a wait for a borrowed thread, and haven't traced it.
- **The tail spreads.** 1,018 of the city's 1,024 witnesses had misses, and 63% of the misses went through no machine that was then losing a fifth. [Those were traced later](the-city-at-rest.md). The city also named 45 helpers that it shouldn't need.
- **More work, and a fault.** With the concert, the crowd's first owner had a host that was 87% busy. The four slowest commits were on machines that lost under 5%: servers 1, 2, 3 and 6. Server 2 committed the crowd's changes after the kill, and its host took 20 ms a turn, against 0.6 elsewhere. We take 1 and 3 for the crowd's other copies, and didn't confirm it.
  The worst miss waited 3.2 s to commit there, and then 5.5 s for its viewer's turn on server 6, whose network held pings.

Misses went on before, between and after the faults, so neither run shows what a failover costs. The bench reported one of the city's two worst servers as crashed, because its `/ready` answered 503 at the end. It was running, and no log of either run has a panic.

## What to do about it

1. Move a slow machine's viewers and regions within seconds, and trace the stall of 11 s. One machine with a squeezed server should show both.
2. Find out why the city names helpers, and what the misses that met no slow machine waited for.
3. Make the crowd's owner's host cheaper, and find what its fans waited for before the kill.
4. Give each machine less to do in the kernel. It takes more than all computing, and half as many packets between servers would be a start.
