# Where a backlog sits

## Problem

At twice the load that fits, [nothing was wrong](overload.md), but memory crept up and normal service took 14 s
to return, against a goal of 5. We read every server's metrics every few seconds through `surge`, expecting
a queue between two threads. Those stayed short. The backlog was in three other places.

- **With refused logins.** A server that was behind for 2 s refused all logins, however well rationing was coping.
  A refused visitor keeps its moves, up to 1,280 of them, and thousands brought theirs just as the load dropped.
- **In receipts.** A region keeps one for each answer that the writer hasn't read, and a writer could have 262,144 unread.
  They swell snapshots, and a log grows to several times its snapshot. In a starved `stampede` one server reached 2.5 GB.
- **In two loops.** Each new receipt was compared with all of its record's, and each answer shifted its whole
  track up by one. So a backlog cost its square.

## Options

| | what it does | |
| --- | --- | --- |
| **Remedies by need** (513c00d) | Logins are refused only while steps are over a tick apart in spite of rationing. Most visitors get in during the surge. | kept |
| **Receipts in streaks** (af071bb) | One receipt stands for a run of sequence numbers that made a run of versions: an avatar's whole backlog. | kept |
| **A window of 32,768** (ee8cb61) | A service's changes to one object form no streak, so the rest of its backlog stays with it. The loops became linear here and in af071bb. | kept |
| Strained servers decline to help with crowds | Meant to keep mirrors small. They held 255,000 objects with it, against 170,000 to 270,000 without, in one run each on different machines. | dropped |
| A cap on a gateway's changes in flight | Batches were hardly ever retried, even on one core. | not built |
| Heartbeats on a thread of their own | No server lost another in any `surge` since. | not built |

The kept ones were measured together, and with [a cheaper write path](write-path.md). `surge --servers 4
--server-cores 3 --seconds 160`, three runs each in turn ([conditions](past-runs.md#overload)):

| | MB through the surge | logins refused a second | afterwards |
| --- | --- | --- | --- |
| before | 1,200 to 2,460 | about 2,000, all through | The last miss began 11, 11 and 19 s after the drop |
| after | 950 to 1,400 | up to 170, near the start | No miss later than 5 s: no violation |

The work got cheaper meanwhile, so three cores are now about 1.4 times too few, not 2. One run on two cores for 60 s was normal within 5 s too,
but its memory rose by a sixth. One run on **one** core (513c00d, 30 s, with builds beside it) carried 270,000 of 470,000 changes a second.
There was no election, memory levelled off at 1.4 GB, and it was back to normal about 20 s after the drop. The
writers' backlog has to be worked off, so beyond the load that the write path alone can carry, 5 s can't be met.

## Choice

The three bold rows. The price of the window is that one connection carries at most about 400,000 changes
a second (an estimate), and stalls in a failover if it carries over 30,000.

## Wrong guesses

- **That the 14 s were the writers'.** Three cores carried nearly every write as it came. It was the remedy that made the backlog.
- **That refusing a login is cheap.** The client tries every server that it knows, and after three detours any
  of them keeps it, and mirrors its ground. A strained server now refuses such logins at once. It helps less than we
  hoped: slow steps cause detours before they count as strain, and four mirrors still grow from 92,000 objects to about 270,000 as a surge begins.
  [That was cured later](the-door.md). Two tries on two cores, one run each, failed. With crowd relief off, mirrors grew
  just as much, so the cause is viewers on the wrong server. (That run's last login came 6 s after the drop.) And
  taking 1,024 arrivals between steps, not 128, refused 3,000 logins a second, with mirrors as large and 200 MB more memory.
- **That a track's queue could be moved out and back for each run of answers.** That took `handle_answers` from 1% of
  the profile to over 3%. It is reversed in place instead.

The simulator can't test any of this, since work takes no virtual time. The order of remedies, the streaks
and the shedding of writers have tests of their own.
