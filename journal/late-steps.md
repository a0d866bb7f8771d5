# Hiccups, and the views' late steps

## Problem

After [the redesign](the-redesign-measured.md), runs with attackers and with hiccups missed up to 2.9 million deadlines, on hosts that withheld CPU. So 23b1e360 and d6da7c3e ran in turn, on seeds 41100 to 41102, with under 0.4% withheld.

    meridian bench city --servers 16 --seconds 10 --tls --attackers 30
    meridian bench city --servers 16 --seconds 10 --tls --links 120 --faults hiccups

| | old | new |
| --- | --- | --- |
| misses with attackers | 18,747 (invalid), 0, 0 | 0, 0, 0 |
| misses with hiccups | 169, 2, 1 | 776, 1,445, 462 |
| their state age at p99, ms | 214, 214, 214 | 224, 225, 224 |
| at p99.9 | 229, 220, 231 | 235, 239, 234 |

The millions were the hosts'. But 10 ms of slack were lost.

## Two faults, which were not the cause

- **The step after a late one served nobody.** A step that began after the front's next one used up that one's cue, so the following step took the front for stuck. Now a cue from its own beat always counts.
- **Views that were 30% busy stepped 8 ms later**, so that their frames would not hold up the front's reading. A front stops sending at its beat anyway, so that [control loop](control-loops.md) is gone.

With both changes, on seeds 52101 and 52102 for 8 s, hiccups had 762 and 651 misses, against 6,672 and 377. State age at p99.9 was 234 and 236 ms, against 254 and 237. A third pair was invalid, with 2 and 8% withheld.
In `simulate 0 --count 60 --overload` the longest recovery fell from 2.7 s to 1.5, and the pauses didn't change.

**So the slack is not back.** In most runs the first misses had reached the mirror within 15 ms, and then waited 124 to 127 ms for a viewer whose tick should be 60.
We guessed that a change can skip a turn, or that a few distant viewers have a tick of 100 ms. [Neither is so](#where-the-slack-went).

The changes also made a story fail. A server that came back from a rest saved all its returning copies at once, and took its disk for slow. For 5 s after a return, only a disk that really crawls now counts.
The story passed again after other changes, before that rule was added, so nothing tests the rule.

## Where the slack went

We recorded the same city with `--slow-time 9`, which has the same percentiles as at full speed. Of 11,559 gaps between a witness's frames, 10,812 were of 60 ms and 25 were of 100 ms or more. No witness had over one of 120 ms.

The time goes on the way out. The views begin 13 to 19 ms after a beat, and a busy server's frames leave 15 to 20 ms after that. With the wait for a step and for a turn, a change can take 215 ms with no hiccup.
A hiccup adds 20 ms, and then two beats' work at once. In that run a front was 55 to 65% busy, so it needs about 50 ms to catch up. The misses are on the busiest servers.

**A tick of 40 ms is no cure.** 7ef4e741 has it behind the switch `tick`. These ran in turn on 32 cores, with `--wobble 20`, on seeds 71301 to 71303.

| tick at 120 ms | misses | state age at p99.9, ms | cores | bytes an update |
| --- | --- | --- | --- | --- |
| **60 ms** | 2,076; 32; 2,669 | 240, 227, 243 | 13.3, 12.1, 12.7 | 4.9, 4.9, 5.3 |
| 40 ms | 2,035; 0; 7,425 | 242, 214, 251 | 16.7, 15.5, 16.6 | 5.6, 5.4, 5.5 |

Each step then has half as many frames again, which takes back what the shorter wait gave. The median didn't fall at all.

840fb2cc has three more cures behind switches: more threads for every batch, more only while a thread is late, and a step of its own for each missed beat. **None has been judged.** The machines were too busy in every run.

## Overload: trials that failed

Each rise in a client's patience costs a message to every client. On the same 60 seeds, of which one pauses for over 5 s:

| trial | seeds over 5 s | the longest pause |
| --- | --- | --- |
| none | 1 | 6.1 s |
| The Welcome asks for patience, and a rise beyond 6 s rides with the next frame | 3 | 7.2 s |
| the same, and patience begins at 6 s | 3 | 7.0 s |

Having the views step on a late cue whenever one of them is told to stop didn't mend that seed either.
