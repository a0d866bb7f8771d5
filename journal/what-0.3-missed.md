# What 0.3.0 missed

These are the release's goals that were not met, or not shown. [The scoreboard](../docs/testing/benchmarks.md) and [the check](the-check-of-0-3.md) have the figures.

## Losses and wrong answers

- [W235](bugs/w235-a-logout-ends-control-late.md) is open: a logout can end a player's control after that player is back. It breaks a promise, and c9aa2778 has it too.
- The checker has one known false alarm, and [some gaps](test-changes.md#pins-the-journal-of-edits-and-three-wide-excuses).

## The crowd

- The concert of 20,000 is not clean, and takes 18.3 cores and 6.8 bytes an update, against goals of 14 and 6.0.
- The still crowd, the owner's death, and 2,000 logins a second each miss millions of deadlines.
- It is late on separate machines.
- With outfits it is late in time slowed three times. 50,000 dressed fans have not been seen to get in.
- The city takes 93 to 99% of c9aa2778's cores, against a goal of 70%.
- Not run on the release: the other `crowd-` workloads, `arena`, a concert with `--uneven` or `--links 120`, 16 servers against 8, and a million changes a second in one region.

## Slack and overload

- Distant players miss deadlines with hiccups, and state age is 220 ms against a goal of 205. `--links internet` missed three.
- A deep overload pauses near objects for up to 21 s, so D3's story still fails. `15300012 --overload` was late when last run.
- A kill pauses the city for 0.69 s, against 0.6. In the outside check a freeze took 2.0 s and a partition 1.2, against 1. Drains still cost distant players deadlines.
- 33 loops reacted to load at the last count, against a goal of 20, and the stand-in's has gained rules since.
- Not run: a squeezed concert, 2,000 fresh overload seeds, and D200 and D201 at ten times their size.

## The full size

- No run was valid or clean, and the longest pauses were 7 to 17 s, against 2.
- A server exchanges 5,400 to 8,700 packets a second with its peers, against 3,000.
- The city enlisted 158 helpers on bad machines. The rule that is meant to stop that has not run at that size.
- Cores for each viewer were 1.08 times a small city's at 6eda687e. The release's runs had no such control.
- Not run: a stop of all servers, 256 real servers in slowed time on one machine, and the work of each of 1,000 simulated ones.

## The economy

- A trade took 217 ms at p99 when last measured, against 200.
- 1,600 fresh seeds ran with `--rules` and 700 with `--hostile`, against 10,000 each.
- A large find can make a viewer late, and was not timed again among 4 million objects.
- A service's object gives 33 to 38 updates a second to a viewer that asks for 50.
- What the features cost a city that uses none was not timed alone.
- C and C# have no loop that follows the journal. The simulator doesn't judge an entry's author, or a find's children.

## The release

- The scoreboard has 18 of its 35 runs.
- The open bugs that only a benchmark shows, and four that can't be repeated, have no test that is expected to fail.
- The scripts' separate controls last ran at 6eda687e. One script can't set itself up.
- One rule of the balancer changed after the check, and only nine of its runs were repeated.
- The Kubernetes manifests have not run on a cluster, and `scripts/image` was changed and not run.
- A core serves 4.3 to 5.0 times as many viewers as with Colyseus, against a goal of 7.
