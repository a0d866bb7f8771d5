# Getting a dressed crowd in

## Problem

[50,000 fans with ten attached things each](fifty-thousand.md) stalled at 17,000 logins, with most cores idle. 30,000 on 14 servers stall in the same way, at 15,000.
We profiled that, mended what we found, and ran it again. Each cure uncovered the next cause. All of them are work that goes by the number of attached objects, where it could go by the number of wearers.

Unless they say otherwise, the figures are from an Ice Lake Xeon that was busy with other work, so compare only those in one row.

## The causes

| cause | how we knew | the cure | its own gain |
| --- | --- | --- | --- |
| **A moved view searched its set 13 times for each child.** A growing team moves a third of its views, and those go ahead of logins, which were refused as `BUSY` | Arrivals took 70% of the views' threads, nearly all in `admission` | Each link knows where its two ends are in the set | A first frame in a crowd of 30,000 took 63 ms, and takes 16, though for other fans. Logins went on at 430 a second where they had stopped |
| **Each viewer judged every child that came into the mirror**, as one with a new parent | Read in the code, and counted in a test | Nobody holds an object that has only just come | Not timed |
| **A login's enters were put in order through two hash tables** | 11% of a profile of logins | Two radix sorts, and masks | Not timed alone |
| **The owner sent batches back, and got them again at every step.** A gateway follows each new child to its parent's region for the answer, and that was priced as an attachment | The host was full, with commits of 1 s. 70% of it went on checking and appraising | Such a request is free. A gateway halves its window of work when there is no room, and widens it as work is done | With both, the host was 40% busy at 650 logins a second |
| **The owner read every record for each mirror that it began to fill**, in one turn | It fell silent for 0.6 to 2 s. Its peers dropped their subscriptions, and so it began again. That went on for 25 s | A listing reads only roots. Looking is priced four times as high | See the result |
| **A leader that was filling mirrors ceded its region**, as too busy, and its successor began them all again | It was ceded four times in 15 s | It keeps the region until they are full | The same |
| **While a mirror filled, each move of a wearer walked its whole group**, only to find that it could wait | Read in the code, and counted in a test | The feed says so before the walk | Not timed |
| **Roll calls read every record**, five times in 4 s | They showed in the profile of an idle owner | A byte for each record says what it has been found not to be, until it changes | Not timed |

## The cost of a move

These are `meridian-benchmarks intake concert --fans 50000 --outfits 10 --seconds 1 --seed 5 --helpers 23`, in ns a change. That crowd makes 700,000 changes a second, so 1,400 ns fill a thread.

| | undressed | dressed, before | after |
| --- | --- | --- | --- |
| a mirror | 330 | 1,371; 1,420 | 971; 917 |
| the owner's appraisal | 187 | 483; 562 | not timed |

A mirror now carries a root's things from a short list that it finds by the root's key, and touches only their places. The owner appraises one run of moves in eight, for groups no larger than a dressed avatar, and counts it eight times.

## The result

**20,000 get in, and are not clean on eight servers.** This is one run of 3ebfad0a on 32 nearly idle threads, with seed 1041400753:

    meridian bench concert --servers 8 --outfits 10 --tls --wobble 20 --slow-time 3 --seconds 6

It was valid, and broke only deadlines: 3.3 million, or 65% of enters and leaves. All were in after 34 s. The servers took 26.9 cores, and sent 9.4 bytes an update.
Once the crowd moved, the median server's views had a load of about 200, with 3,100 viewers each. So such a crowd needs at least twice the servers, which we haven't tried. The owner's host was 84% busy.
f95a9e6a, which lacks all of these cures, also got 20,000 in, on an EPYC. We cut that run off before its check.

**50,000 have not been seen to get in.** These are single runs of `concert --fans 50000 --outfits 10 --servers 24 --tls --wobble 20`, each of which we stopped.

| build | conditions | what happened |
| --- | --- | --- |
| Without the cures for filling mirrors | 32 idle threads, slowed 5 times | 18,000 were in after 10 s. Then a second wave of helpers set off the owner's silences, for 25 s. It recovered, and had 32,000 after 54 s |
| With the cures for listing and ceding | 6 busy threads, slowed 10 times | The team grew to 24, and no server lost touch or had to begin again. 24,400 were in after 66 s. It was short of cores throughout |

**Nor would they be clean on 24 such servers.** In the view's harness, one server's 2,300 fans of that crowd take 3.5 cores, at 131 µs a frame, and a server has at most four threads for its views.
A frame has 80 enters and 89 leaves, as small things cross the edge of sight. The owner's thread would be about full too. Each collection still reads every record in one turn, every 30 s.

**What it costs elsewhere.** The plain concert took 18.9 cores, against 18.2 in a run from which the host withheld more. A narrowed window may slow a heavy import. These are `benchmarks/backup --objects 100000 --side 4 --skew 3 --servers 4`, in turn:

| import, in s | 6eda687e | 090c5029 |
| --- | --- | --- |
| `--data-bytes 1000` | 3.9; 4.2 | 4.4; 4.8 |
| `--children 9` | 10.5; 9.1 | 9.1; 11.6 |

## What failed

- **Remembering each root's bounds beside its record** (60fad7e2) made the appraisal exact and took it from 562 ns to 349. But applying went from 1,059 to 1,270, since the table is one more page to find for each move.
- **Calling a dressed avatar light**, so that it is never appraised, was not built. A service that teleported 100,000 of them into a mirror's sight would stop the owner for most of a second.

## Wrong guesses

- **That held-back objects were judged again by every viewer in each turn.** Nearly all of `admission` was first frames that succeeded.
- **That the read of the avatar, which each creation waits for, mattered.** There is one for a whole outfit.
- **That a development build would do for profiles of views.** Its SIMD is not inlined.
