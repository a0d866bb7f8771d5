# Shorter waits give distant players no slack

## Problem

Players 120 ms away have nothing to spare, so any hiccup is a miss. The goal was a clean run of this, with state age at most 205 ms at p99.9. **It is missed.**

    meridian bench city --servers 16 --tls --links 120 --faults hiccups --seconds 10

In slowed time, a prototype had brought the last frame from 32 ms after the beat to 17, and state age from 212 to 240 ms down to 207 to 218.

## The options

f8e63046 has them behind the variable `SW`, and a later commit took them out. Handing frames over as they are written, which the prototype had too, was in already.

| switch | what it does |
| --- | --- |
| `awake` | The host takes no nap from 4 to 10 ms after the beat, while entries are committed. |
| `nowait` | A leader's write doesn't wait a hop for other leaders' entries. |
| `look` | The views look for feeds from 7 ms after the beat, and every millisecond. It was 11, and every second one. |
| `last` | They wait for a missing feed until 13 ms, and not 19. |
| `slice` | Threads are woken for frames that would take 4 ms, and for sends that would take 3. |

Each cell has the misses, and state age at p99.9 in ms, on an idle EPYC of 32 threads at full speed. Those with a star were invalid.

| | seed 8201 | 8202 | 8203 | the servers' cores |
| --- | --- | --- | --- | --- |
| **At 2e7a4793** | | | | |
| none | 19,035; 260 | 17,502; 256 | 84; 225 | 15.7 to 16.6 |
| `awake`, `nowait`, `look` | 74,719; 275 | 4,254; 245* | 3; 224 | 16.1 to 17.0 |
| and `last` | 24,963; 263 | 56,212; 290 | 1,692; 240 | 16.6 to 17.1 |
| and `slice` | 42,373; 267 | 63,721; 272 | 43,122; 268* | 16.7 to 17.4 |
| **At 8bb9df33**, where [a front shares its short batches](cheaper-sockets.md) | | | | |
| none | 4,186; 248 | 874,564; 384* | 3,950; 247 | 17.1 to 18.1 |
| `awake`, `nowait`, `look` | 112,165; 301 | 387,688; 311* | 76,345; 294* | 17.5 to 17.9 |

The host of the machine withheld four to ten times as much CPU during the second group's seed 8202 as during its others.

## Choice

None was kept. The first three cost about 0.4 cores, and were worse in three pairs of six. The other two only added misses. The switches were not measured one by one.

## Wrong guesses

- **That the time goes on waiting.** Such a viewer gets 25 frames a second, and servers and bots together use 25 of the machine's 32 threads. In the first group the busiest thread was 79 to 95% busy. We think that the tail is that work queueing, and didn't trace it.
  Slowed time had given every thread a core at once.
- **That sharing the front's batches would mend it.** That took the busiest thread to 64 to 78%, and the run still missed.

## Left

Whether the waits matter on separate machines with idle cores is not known. At full size a commit took 9.3 ms against a floor of 3.4, and the feed 11 ms against 1.
