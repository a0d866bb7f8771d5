# Placement: mend the blocks, and cut afresh only when they get ragged

## Problem

A viewer is served by the first live server in its region's placement. So a server mirrors its own
regions and a margin around them, and the shape of its block decides how much crosses the network.
But every region that changes owner sends its viewers to another server. Compact blocks and few moves
pull against each other whenever a server comes or goes.

## Options

1. **Cut afresh** each time: bisect the land by load across its longer side, and give each block to
   the server that already holds most of it.
2. **Mend**: keep every owner, and move the nearest regions to the lightest server until the loads
   are even.
3. **Both**, and take the mended blocks unless their borders are over 1.5 times as long.

Servers join one at a time, with equal loads. Each cell is *changes of owner in all / length of all
borders at the end*, in regions' sides.

| land, servers | afresh | mend | both |
| --- | --- | --- | --- |
| 4×4, 4 to 8 | 23 / 16 | 9 / 19 | 9 / 19 |
| 8×8, 8 to 16 | 150 / 48 | 44 / 70 | 44 / 70 |
| 32×32, 16 to 32 | 4,123 / 320 | 794 / 928 | 2,262 / 320 |
| 32×32, 240 to 256 | 2,391 / 960 | 64 / 1,120 | 64 / 1,120 |

`cargo test -p meridian-placement stay_compact -- --nocapture` prints the last column. The other two
came from forcing the choice in `Blocks::choose` one way or the other.

## Choice

Both. With small blocks, cutting afresh moves 37 times as many regions for a border 14% shorter. With
large ones, mending alone lets borders triple. Its price is a rare large move. Servers that start
together are planned for together, which avoids most of those.

A plan took 5 ms for one more server among 256 on 1,024 regions, 0.1 s for 1,000 on 4,096, and 1.1 s
at worst on the largest legal land (one run each, on a busy machine).

A region's second server takes its viewers when the first dies. It is the nearest that hasn't yet a
quarter of that block, so the dead server's work goes to three or four neighbours, which mirror
part of it already.

The planner never lowers the number of copies. With three servers and one lost, two copies of two
would be no safer than two of three, and would make the third's return a rebuild.

Load moves only the regions of a server that has been [busy](separate-machines.md), and a quarter above the mean, for 30 s, with nothing else going
on, and only if the plan gains a tenth. These figures are guesses, held by one test: ten passing crowds move
nothing, and a lasting one causes one edit in an hour. A region's load is its requests, plus 50 a
second for each viewer. That 50 is an estimate, not a measurement.

## A repair that moved a third of all copies

On 64 real servers, the loss of one with 12 copies made about 280 new copies, and changed 55 owners, all within 2 s ([what that set off](stalls-under-faults.md)).
The first plan knows no loads. The repair was the first that did, so it evened out every block, though no server was busy. Our tests of few moves had equal loads.

Now, when a server comes or goes, a region moves only if that evens both the loads and the numbers of regions. Load alone still moves regions off a busy server.
These are the copies that the plan makes, over six to eight choices of the lost server, with loads that differ by up to five times:

| servers | after a loss: before | now | when one joins next: before | now |
| --- | --- | --- | --- | --- |
| 16 | 60 to 95 | 16 to 51 | 55 to 78 | 27 to 58 |
| 64 | 314 to 353 | 16 to 37 | 120 to 183 | 34 to 84 |
| 256 | 1,048 to 1,096 | 18 to 36 | 158 to 215 | 34 to 80 |

`cargo test -p meridian-placement other_moves -- --nocapture` prints them. What is left over 20 comes from evening out the followers. Tolerating a gap of a whole block there gave 10 to 24 throughout,
but lets servers' copies differ by a third, so we left it.

## Wrong guesses

We expected mending to stay compact, since it always takes the nearest regions. But a newcomer
takes first from servers above the mean, and once its neighbours have given their part, those are far
away.
