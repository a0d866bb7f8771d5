# Crowds, measured after the work on their speed

[The line](the-line.md), [reopening](reopening-a-fan.md), [capacity](one-measure-of-capacity.md), [the owner](runs-of-moves.md) and [the steady concert](the-steady-concert.md) each have their own gains. This has them together.
Every run has `--servers 8 --tls --wobble 20` and a fresh seed, on 32 threads of an EPYC that it shares with its bots. No run broke any promise but those of time.

## On the faster machine

cc593c1a, `concert --seconds 18 --faults kill-crowd`, three times in a row, with no CPU withheld:

| seed | misses | the two troubles, in s | cores |
| --- | --- | --- | --- |
| 2926190270 | 0 | 2.6; 1.4 | 14.1 |
| 3005550278 | 0 | 2.9; 2.8 | 15.0 |
| 3904983741 | 0 | 2.7; 4.4 | 15.3 |

76d9467f had missed 189,000 there, with troubles of 4.0 and 8.7 s. **So the 5 s hold, and the goal of 2 s is missed.**

## On a slower one, against 0.3.0

f7cf9b1f and dea432ca ran in turn, three times each. The host withheld 83 core-seconds from 0.3.0's third round, which is left out. It withheld 2 to 21 from each other round of 230 s.

| run | figure | f7cf9b1f | dea432ca |
| --- | --- | --- | --- |
| `concert --seconds 18 --faults kill-crowd` | misses | 5,579,092; 3,693,201 | 262,299; 433,072; 178,843 |
| | the longer trouble, in s | 11.6; 11.6 | 5.8; 5.8; 6.8 |
| `concert --seconds 20` | misses | 114,014; 327,419 | 180; 4,850; 0 |
| | cores | 18.7; 19.0 | 18.0; 18.0; 17.4 |
| | bytes an update | 6.7; 6.6 | 6.1; 6.2; 6.0 |
| `crowd-still --seconds 18` | misses | 262,574; 212,376 | 38,164; 34,233; 47,443 |
| `concert --seconds 15 --fan-logins-per-s 2000 --give-up` | misses | 10,154; 19,357 | 84; 227; 1,184 (invalid) |
| | fans who got in, in 10 s | 10,137; 9,115 | 10,373; 9,943; 9,814 |

**No row is clean three times in three there.** The steady concert takes 94% of 0.3.0's cores, and the goal was 85%. So the servers and their bots nearly fill that machine, and a failover has no slack.

## What stands in the way

| goal | the obstacle, and where it is measured |
| --- | --- |
| A trouble of 2 s | [A lap of distant objects](the-line.md#runs) takes 1.6 s, after the line has drained |
| 30 kB to reopen a fan, where it takes about 410 | [Its handles and predictors](reopening-a-fan.md) take 220 kB, and can't wait for a lap |
| 85% of the cores | [The kernel has a third](the-steady-concert.md#where-the-time-goes), and the rest is flat |
| A clean first move | [It costs 3.5 core-seconds within 0.3 s](the-steady-concert.md#what-is-left) |
| An owner that is half busy at the full size | [We estimate 55 to 62%](runs-of-moves.md#on-real-processes) |

## Not run

The whole world in slowed time, with the concert or with theft, on real processes. The steady concert for 60 s. The largest crowd that is clean on the slower machine. The city against 0.3.0.

## Fresh seeds that are late, and not traced

With `--tumble`: 930001705, 930002228, 930004128, 941020108, 950073193, 950088232, 950111172, 950160177 and 950163159. With `--hostile`, 950105057 and 950165037 drop an event with no budget behind that.
