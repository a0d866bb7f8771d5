# Trying to break the crowd's changes

A model tester that had written none of the code ran the changes for crowds, and [the frozen formats](stored-formats.md), on real processes. It shared eight cores, and later four, with other work. So it judged wrong answers, and not deadlines.

**The servers lost nothing, gave no wrong answer, and neither crashed nor hung, in 25 runs.** The town still had a gap, which is now closed.

| build | has |
| --- | --- |
| A, 35d4c0d6 | The view's engine, even patches, TLS records, the quicker retry of logins |
| B, b187af26 | Also pools that borrow only spare cores |
| C, a6eae6d3 with 2c2f70fb, 53811c45 and 8c1dff8e merged | Also the frozen formats, the later fixes of children, and the faster join |

No build had 729c157b's rule that an overload loses no child, or any later change to the servers. The planner and the hand-over of frames were reverted, and were not run.

## Dense crowds

Each is `meridian bench --scale 0.1 --side 3 --witnesses 300`, on four servers unless it says two. Together they checked 551 million sightings. "Late" counts `late`, `leaked`, `stale` and `refused`. The refusals that the reports list were all slow answers.

| build | workload and fans | with | result |
| --- | --- | --- | --- |
| A | `concert`, 1,500 | TLS, wobble, human motion, outfits | 2.0 million late, invalid |
| A | `concert`, 3,000 | The same, on two servers with `--threads=4` | 4.5 million late, invalid |
| A | `crowd-spot`, 1,200 | TLS. The owner is killed, and the next paused | 638,000 late, invalid |
| A | `crowd-still`, 1,500 | TLS, human motion, own threshold, time slowed twice | clean |
| A | `crowd-stacked`, 1,500 | Outfits, garments, less detail, internet links. The busiest view server is paused, and then killed | 2,372 late |
| A | `crowd-sudden`, 1,500 | TLS, `--stay`, chat, subscribers | 5.0 million late, invalid |
| B | `concert`, 1,500 | As the first, slowed, with the owner's faults | clean |
| B | `crowd-corner`, 1,500 | TLS, own threshold, the view server's faults | 40 late, invalid |
| C | `concert`, 1,500 | As the first, slowed, with the view server's faults | clean |
| C | `concert`, 2,500 | As the first, on two servers | clean |
| C | `crowd-spot`, 1,000 | TLS, human motion, own threshold, internet links, slowed | clean |
| C | `crowd-stacked`, 1,500 | Outfits, less detail, the owner's faults | clean |
| C | `crowd-still`, 1,200 | TLS, human motion, outfits, `--stay`, slowed | clean |

The invalid runs are those whose bots fell behind. The machine's load was over 100 for most of A and B, and lower for C, so the table compares no speeds. No set was wrong for over 2.9 s in normal time.

**Borrowed threads were hardly tried.** They were busy for 1% of the time at most in B and C. Only A's run on two servers used them, for 12%.

## The outside checker

It is [the one that tried the fixes of wrong answers](breaking-the-fixes-of-wrong-answers.md#the-outside-checker), with five servers, 100 viewers and all features.

| faults | A | C, with stacks and reconnections |
| --- | --- | --- |
| processes | held | held |
| partitions | 456 late, by up to 160 ms, with no core to spare | held |
| `split45` | | held |
| two storms of 25 s, one with a wiped disk | | held |

## Folders of c9aa2778

Comparing two exports would miss what both programs drop. So the checker got a new fault: c9aa2778 plays under load, all its processes are killed, and the new program starts on their folders. The clients go on, and one record spans both.
In the *rough* form, one server has been down for 4 s and another has just restarted. All the new servers are then killed six times in ten seconds.

| new program | form, and later faults | changes | besides lateness |
| --- | --- | --- | --- |
| A, before the formats were frozen | plain; a kill | 504,089 | nothing |
| the freeze's branch, near 76895955 | plain; a kill | 388,228 | nothing |
| the same, near 2c2f70fb | plain, with stacks; a wipe, and a kill of all | 390,794 | 9 missed events, while frames were late |
| the same | rough, with stacks; a kill | 297,297 | nothing |
| C | rough, with stacks; a kill | 319,059 | a subscriber was told of dropped events |
| C | plain after 4 s, with stacks; a kill of all, and a drain | 196,530 | 4 `leaked` |

No acknowledged change was lost or repeated in any.

- The first run kept the directory down for 7 s after the new servers started. They waited for it, as the guide says, so that run also had 1,514 missed events and many more late ones. The mistake was the test's.
- The dropped events came between two of the six kills. The guide allows that where a state would carry a child, but the record doesn't show whether that was why.
- The two `leaked` that were traced are of the known sort. An ancestor entered for a child whose change of parent had been submitted 14 or 16 ms before, and left within 100 ms.
- One more run never began, since c9aa2778 found a port in use.

## The town's cup

The town's `Player` claims a cup and reloads at up to 13 kinds of moment, eight times each.

| `player.js` | result |
| --- | --- |
| 35d4c0d6 | A second reload before any frame locked the cup, 6 times of 8 |
| 945201bb | That case held, 32 times of 32. But of 464 cups in all, **20 were locked and 44 floated** |
| 729c157b | All 312 were free and on the ground |

The gap needed a page that still hears its server after `leave()`. A late frame used up the note of the claim, though the release could no longer be sent. A late answer to the claim put the cup in hand behind the logout.
The test runs in Node, and lets a page live for 100 ms or so. We didn't try whether a browser does. It showed only on a busy machine, and one run of 945201bb's five missed it.

## The three narrowed checks

This is the second reading of 4f201012, from its code alone. **Each asks more than before, and none eases anything.**

| check | what is left |
| --- | --- |
| A halt with no place | Acceptance is rejected only in a world that the run founded, and for an id that nothing but placeless updates has touched. A halt for an id that was once a thing may still be accepted wrongly |
| An overload lets no child leave | It knows an overload's fault by its starting time. So a crash that starts at the same instant, as in a tenth of the simulator's overloads, is no excuse either. That is stricter than the guide, and could raise a false alarm |
| `BAD_TICKET` needs a newer server | Any server will do, and not only the one that closed the session. It need only be newer than the client's first frame, where the guide speaks of what it last saw. A client that has had no frame passes too. No scripted test covers it |
