# Aiming faults

## Problem

Writing down [what no test does](../docs/testing/faults.md) showed four holes. Every fault excused every
viewer for 5 s, so a failure that froze the whole world for a second would have passed. The same went for the
world around a stopped region. Nothing showed that a fault had ever fallen on a given step of a handoff. And no
automatic test made a real write fail.

## Options

- **Teach the random scenarios who depends on what.** Not built. Their worlds are a few regions wide and full of
  giants, so nearly everyone depends on everything, and a new kind of draw changes what old seeds ask.
- **Sweep a fault across a handoff, a millisecond at a time.** Not built. A message is in flight for as little
  as 20 µs, so a sweep can miss it, while it spends most of its runs waiting for the same commit.
- **Script the scenario, and rehearse it.** A run with no fault finds when each step happens. The run with the
  fault is the same up to that moment, and asserts the step again as the fault falls.

## Choice

The third: `cargo test -p meridian-simulator --lib`. It has 8 runs of bystanders, 8 of a stopped region and 324 of
a handoff. The bystanders' history is also checked with nobody excused, and must then fail.

They found nothing wrong. Nor did a wider trial, with five lucks and every choice of victim:

| story | runs | worst sight lag | worst state age | worst acknowledgement |
| --- | --- | --- | --- | --- |
| bystanders, with no excuse | 100 | 143 ms | 142 ms | 181 ms |
| the world around a stopped region, after 5 s | 60 | 202 ms | 142 ms | 177 ms |

These are virtual times, in which a failover's work is free.

A real write is made to fail by lowering a running server's `RLIMIT_FSIZE`, which needs no root. That found two
faults, both in what the operator is told. The kernel's signal ended the server without a word. Once the signal was
handled, the cause was printed as a Rust struct.

## Wrong guesses

The first handoff story hit every step, passed, and also passed all 324 runs with the planted bug that admits a
handoff twice. A second admission does harm only if the object has changed since the first. Now the object moves on
to a third region, and a second writer, who goes by the id's home, changes it during the failover. The story
catches the bug, and a test keeps it so.

## Views and connections

Once sessions were separated from views, a view's move and a connection's move each had six steps at which a machine could fail. The same method
aims at them: `cargo test -p meridian-simulator --lib -- stories::views stories::transfers`. Most stories are played on loopback and at 120 ms.

- **A view's move**, by a teleport and by a walk. At each step the session's server, the old view's or the new view's is killed, powered off, paused or cut off.
  Or the client's connection breaks. Or only the link between two fronts loses packets, in either direction, which no seed draws. Then the client must not need to dial.
- **A connection's move.** The same, for both servers and both connections. Further stories hold the Hello up for 4.5 s, lose the last frame before `moved`, and drain the session's server.
- **Seed 13701079's case.** A viewer teleports 2 or 12 times, 5 to 70 ms apart, while one giant is deleted and another shrinks.

The aimed faults found nothing wrong. The drain and the late Hello were found by sweeps, and became stories afterwards.

### Can they fail?

Each of these bugs was planted, one at a time, and the stories were run.

| planted bug | caught by |
| --- | --- |
| A session passes on a frame that follows a lost one | 3 stories |
| It doesn't follow the set in the frames that it relays | 7 stories |
| It listens to a view that it has given up | 3 stories |
| It never gives up a view whose server has died | 3 stories |
| It ignores the answer that there is no such view | 3 stories |
| Each new view waits four frames before it drops anything, as in seed 13701079 | that seed's story, and 1 other |
| A transfer never expires | its story |
| A view that is adopted from another server doesn't hand its set over | its story |
| A connection moves though its last frame was lost | **none at first.** A new story |
| A set that is handed back is believed though a frame was lost | **no story.** A new test in `session` |
| The floor is forgotten when a view dies | **no story.** The same test |
| A view expects the avatar's next version, and not its last | no story, but a test in `session` |
| A view drops what its mirror lacks, on a guess | no story, but tests in `view` |
| A client throws away the messages that it kept aside | no story, but tests in `client` |
| A resent change gets a new timestamp | 2 tests in `node` |
| A player's read skips its second check of sight | 1 test in `node` |

The story of the lost last frame took three tries before it could fail. At 120 ms the Hello comes a whole number of ticks after the frame
that carried the Redirect, so no frame fell in the break. It now runs at 200 ms.

### A drain with no gap

A draining server used to send a Redirect with no transfer to any viewer that had not followed its view, and to every viewer behind a load balancer.
Such a client has no frames from its new Greeting until its Watch is answered. At 120 ms that broke the deadline in 3 of 12,000 seeds.
Excusing it was no option, since a drain is normal operation. So any server can now adopt a view. A view that is adopted from elsewhere ends after its next frame, which hands the set to the new session
by the usual path. The Redirect's new field `leaving` tells a client that ignores other transfers to follow this one.

### Sweeps

Each is `simulate FIRST --count N --links PROFILE`, on seeds that had not been run before. [bugs-found.md](bugs-found.md) has the causes, and [test-changes.md](test-changes.md) the false alarms.

| first seeds | seeds | failed with `internet` | failed with `120` |
| --- | --- | --- | --- |
| 31000000 | 12,000 | not run | 4 |
| 32000000 | 8,000 | not run | 1 |
| 110000000, 110100000; 110200000, 110300000 | 120,000 | 10 | 3 |
| 111000000, and so on | 100,000 | 1 | 10 |
| 112000000, and so on | 100,000 | 9 | 4 |
| 113000000, and so on, at 919abab | 200,000 | 3 | 7 |

The first cure for the version that was told twice made the receipts of every restored object leap, even in regions that had lost nothing. That put versions out of order,
and is seven of the 13 failures from seed 112000000 on. Now only the recovered copy's receipts leap.

### What still fails

**The goal of no violation in 200,000 seeds is missed.** At 919abab, 10 failed. All 10 missed a deadline, and none broke a promise that holds whatever fails. Seed 13701079 passed with all three profiles.
Two of the 10 were a view that waited for an offer (113301514, 113242268), which the commit "A view follows the last one's advice when no server offers its region" cured. The sweep was not repeated after it.
The other eight, and earlier seeds of the same kinds, are below. They are not in `failed-once.txt`, since they are not fixed, and any later commit may change what they do.

- **A distant writer competes with a near one for one object**, which the near one keeps moving between regions (111204108, 111320651, 113212228, 113242656, 113322109, 113341294). In those that we traced, the distant change chased the object for
  about 100 ms or more, where the tick leaves 75. It is shown 1 to 8 ms late. A shorter tick for distant viewers would hide it, at a cost to all of them.
- **A pair grazes for over 500 ms** (110123460, 112014199, 112104693, 113117485, 113137885). In the two that we traced, a writer 200 ms away and a near one pull an object to and fro. The promise orders their changes by when they were
  scheduled, and by that order the object stays in one place. The region accepted them in another order, and viewers were rightly shown that. We see no way for a server to keep this reading of the promise.
- **A deletion falls in a planned change of owner whose feed has to start again from snapshots** (113324675). The snapshot doesn't say why the object is missing, so it is read by id, and leaves 6 ms late.
  Taking the deletions from the page that was turned down would cure it, but could part a parent from its children, so it wasn't built.
- **A login's commits all wait for a slow disk** that has been slow for over 5 s (110018339, 1 ms late). An owner doesn't yet give a region up for that.
- **A transfer, a teleport and another player's login coincide** (113013094, 9 ms late). The new session doesn't know of a move that was sent on the old connection until it is resent, so its view takes one hop more.

Seeds 111210296 and 111322419 were a few milliseconds late, and passed after other changes before their cause was found.

In the last sweep, pauses after one machine's failure had a median of about 830 ms and a p99 of 2.1 to 2.4 s. The longest was 5,957 ms (113027490), against a goal of 3 s. That one was counted from a harmless
jump of a clock, four seconds before the stall that caused it. The others over 3 s were not traced.
