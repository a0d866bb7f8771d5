# Rejoining, when a disk may lie

## Problem

Raft assumes that a member remembers its votes and acknowledgements. A disk restored from a backup
looks healthy and has forgotten both. That member and one lagging follower make a majority, elect
a leader without a committed entry, and overwrite it. The model check finds this in six steps.

## Options

| design | one restart | a majority restarts | verdict |
| --- | --- | --- | --- |
| Trust the disk | free | free | Loses data. Kept as the planted bug `VoteFromOldDisk`. |
| New id; recover from any two disks | two commits | needs two servers | Loses data: the model finds it in seven steps. |
| **New id; recover from all the members' disks** | two commits | needs all three | Chosen. |

## Choice

**No replica outlives its process.** Each start draws a new id and keeps the log. To Raft, a member
has died for good and a stranger has appeared, so its proof stands. The leader teaches the
stranger, removes the dead id and adds the new. Moving to another server is the same three steps.

**When a majority has died** there is no leader to ask:

1. *Survey.* Replicas without a leader tell each other how far their logs go. A committed entry is
   on two disks and at most one lies, so a log as good as every member's holds them all.
2. *Fence.* The best one asks the very replicas that answered to retire. Each compares logs again,
   saves a higher term, and promises under a new id. Now every old voter is dead.
3. *Reopen.* It leads the new ids, and commits nothing until all of them hold its log.

A fault at any step leaves only replicas with no vote. Recovery is safe whenever it runs, so the
timeouts that trigger it can be wrong at no cost but a pause.

Most of the difficulty is that an old disk names old members:

- A server that deletes its copy keeps its *horizon*, a position that it knows was committed.
  Nobody with less may restart the region.
- The placement's servers must be heard as well as the members.
- If any other member has no copy, or there is no other, every server in the cluster must be heard.
- If a majority of the members are empty, the region stops and says so.
- While three voters shrink to two, the one leaving no longer counts.

Forced recovery starts a new *lineage*. A copy of an older one is thrown away when it is met.

## Evidence

All in `crates/replication/src/tests`.

**Random faults** run the real code on 3 to 6 servers with 1 to 3 copies, 60 actions a run: power
cuts, old and empty disks, partitions, pauses, slow disks, loss, reordering and moves. Half the waits
between them end just after a step of the protocol. Each run must end converged, with nothing lost
or forked. `SEEDS=300000..400000 cargo test -p meridian-replication lose_nothing -- --nocapture`:
all 100,000 pass, with 724,716 recoveries completed, 58,075 abandoned and 653,451 voters added.
It catches all three planted bugs.

**The model** (stateright, three servers) has the real rules of survey and fence over a cut-down
Raft. It finds no loss in 1.2 million states in each test run, nor in 12.2 million with
`--include-ignored` (up to two restarts, two lying disks in turn, or two competing recoveries). It
finds one if a restart keeps its id, if recovery hears only a majority, or if a promise is given
without checking again. It has no moves between servers, where most of the bugs below were, and it
found none itself.

## A region that has moved

For a while we listed one fork as possible "by argument, not seen". A region leaves A, B and C, and C notices
nothing. B is wiped, and later A comes back with an old disk. A and C then agree, and B has nothing against it.
We had half taken that for two lying disks. But B may have been wiped a year before, and has looked well ever since.

So we wrote a second model, of moves (`tests/moves.rs`): five servers, three moves, laggards, old maps, and any
number of lying disks in turn. It asks the real rules whether an old copy could restart the region. They failed in
five steps, and a story then forked the real code. **100,000 runs of random faults had never got there.**

| option | verdict |
| --- | --- |
| Always hear every server | One dead server would keep the whole world stopped after a power cut. |
| Give a wiped server its horizons back | Every server would keep a record of every region. Not built. |
| **Hear every server if a member has no copy** | Chosen. It costs only when a majority restarts, one of them is empty, and another server is down. |

That rule needs two more. The model finds a fork without any one of the three, and none in 1.0 million states with all.

- *The list of servers may be as old as the disk.* Each report names the newest server that its sender knows
  of, and that one must be heard too. A wiped server has just had its map from the directory.
- *A leader that slept through the move could fill B with its old log*, and B would then have a copy. With only
  the other two rules, that story still forked the real code. So a leader commits an entry before it sends an
  empty disk a snapshot, which can delay the snapshot by a heartbeat.

With all three, random faults passed 30,000 fresh seeds (`SEEDS=500000..530000`, at 513c00d).
The model moves a voter in one step, and has no forced recovery and no servers that are forgotten.

## Wrong guesses

Every bug so far, and what found it.

| bug | harm | found by |
| --- | --- | --- |
| Others could hear of a forced lineage before it was saved, and throw away their copies. | loss | rereading, before the first run |
| A newcomer asked only the placement's servers, and the leader was on none of them. | move never began | a story, and random faults |
| A leader ignored a leaving voter's acknowledgements, but counted its heartbeats as a majority. | stuck | random faults, first 150 seeds |
| A new voter that the leader no longer had as a learner was missing from its quorum check. | stuck | random faults, first 3,000 |
| A learner that was no longer wanted was taught for ever. | spare copy | the same |
| A former member with half a copy was never dismissed. | spare copy | the same |
| A replica created by a question didn't know its placement. | spare copy | seed 613 |
| An old disk named a partner that had left and been wiped, and restarted the region with it. | **fork** | seeds 569, 1688 |
| The same, when the placement had just moved back to those two. | **fork** | seed 13595 |
| The same, for a disk from when the world had one copy. | stuck, second group | seed 99107 |
| A wiped server was sent the founding snapshot, lost its leader, and took that for a copy. | **fork** | seed 99489 |
| An old disk and a laggard took a wiped former member's silence for agreement. | **fork** | argument, then the model of moves |
| A deposed leader filled that wiped disk with its old log. | **fork** | argument, then a story |
| Two empty disks stopped a group of four, which can mask them. | stuck | seed 40197 |
| A group counted as settled before its voters had saved that a removal was committed. | stuck | seed 347670 |

Seeds are as of the commit that failed; later fixes change how they unfold.

We first thought that hearing the members was enough, then that adding the placement was (1af4e8d).
After seed 13595 we judged the case to be two lying disks, and taught the test to avoid it
(40c708d). That was a mistake: the next 100,000 seeds reached the same hole by two other roads. We
restored the test and fixed the rule (2eb1e17).

The test had one bug of its own (seed 21717). It took a leader's word that all was in place when
that leader had an older placement, and so let a second disk lie too soon. It now checks the
number of voters too.

## Limits

Later entries add rules for [a lone voter](bugs/l1-old-disk-rolls-world-back.md), for [failure domains](bugs/l2-two-votes-in-one-domain.md), and for
[a restart while another server is dead](bugs/h13-restart-while-one-is-dead.md).

- One lying disk at a time. Two old disks can lose data silently, unless [they meet a copy that has forked from theirs](bugs/l19-restored-site-meets-later-server.md); two empty ones stop the region.
- If a majority restarts and one of them is empty, any silent server in the cluster keeps the region waiting.
- If a majority restarts while a member is gone for good, the region waits for an operator.
- If all of a region's founders die before their first write, the world must be created again.
- Ids have 32 random bits. A restart has about one chance in 4 billion, for each region, of drawing
  the id that it had.
