# The full size, with seats that follow CPU

## The question that only separate machines can answer

[The last runs](the-full-size-again.md) were invalid and late. Half of the machines lost CPU, and our own answer to that moved 120,000 views.
Now a robbed server gives up only the views that it has no seat for, and a view moves only once its taker has time.
**Does the whole city then stay at rest under real theft, is its run valid, and are a kill and a cut over within 5 s?**

Slowed time has no theft and no network. On 64 machines only two servers were ever found slow, which is too few to show a chain of moves. So it takes all 256, on machines of six cores or more, as in the best run so far.

## The second question

The first run cut the misses to a seventh, but some 25 servers gave up nearly all their views for bursts of theft. Since then a spike costs no seats, and a cut that went too far is taken back.
**Do fewer views move now, and is anything worse for it?** Only real theft has those bursts, so it takes the same cluster again.
