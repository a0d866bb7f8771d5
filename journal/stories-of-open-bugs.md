# A test for each open bug

## Problem

The list of open bugs had 24 rows without a test. Nothing would say when such a bug was gone, or whether it was still there.

## What each row became

| row | what was tried | result |
| --- | --- | --- |
| A crash beside a slow disk, among three servers | A follower's fsyncs take a quarter to all of 40, 70 or 100 ms, in four lucks each | No miss at 40, 4 to 8 at 70, and 180 to 192 at 100. None without the crash. A story at 100 (H22) |
| A teleport's first frame | A near tower's server is 25 to 100 ms away | The tower is missing from 40 ms each way. A story at 100 (D25) |
| A server a little short of CPU | Each server loses so much that it should have a load of 70, and one of 120 | That one is at 171 and 250 in two cities, and keeps its work. A story (D27). It asserts the load, since these cities miss deadlines even with all at 70 |
| Helpers that stay | 3,000 fans come at 100 or 1,000 a second | Two servers or four, 20 s later. A story (D27) |
| A healed one-way partition | Ten cities, with players 120 ms away | No miss if the busiest server needs 60% of its CPU, in four of them. At 80%, three miss 1 to 27 deadlines within 5 s of the healing, and none does then without the cut. A story (D8). The real run's misses came 7 s after, so its cause may be another |
| Receipts | 100 services leave 1,500 each on one object | Its handoff of 744 kB counts as much as one of 55 bytes. A test of the region (D202), which shows the cause and not the delay |
| A distant player's attachments | One to three in a row, with a pause of the owner, in 30 lucks each | Never late. The row stays without a test |
| Hiccups | Four cities, whose servers stand still in turn for 20 ms in every 203 | No miss, and two at 30 ms. The row keeps its command for the bench, which was not run again |
| A child that flickered | A model tester ran it again | It was a lost child, as the promise allows, so the row is gone |

Four rows were choices, and moved to the limits or to the SDK's guide. For a server 40 ms from its peers, and for a stray folder with the directory down, passing tests ask for that very behaviour.
A narrow link [can't be helped](bugs/narrow-link-or-no-cpu.md), and the simulator has no such link for clients. A walker is drawn later [on purpose](smooth-motion.md).

The other rows need real processes, or were seen only once.

## A wrong guess

The first story of hiccups used `Fault::Pause`, and missed 83 to 238 deadlines, so it seemed to show the bug. But it also missed 28 with pauses of 1 ms. The simulator gives a paused server's connections a retransmission timer of up to 200 ms, which a real hiccup doesn't.
With the CPU taken away instead, nothing was late. So a story of a short pause must use `Fault::Steal`.
