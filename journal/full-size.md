# All of Meridian Reach, on separate machines

## The questions that one machine can't answer

1. Does a real loss of power, which drops what wasn't synced, lose an acknowledged change? Our other tests only imitate it. Five small machines answer that, and rehearse the scripts for the next.
2. Do 256 servers hold 300,000 viewers at full speed, with a kill and a cut? One machine runs that world only [slowed 16 times](whole-world.md), which hides every cost of the network.
