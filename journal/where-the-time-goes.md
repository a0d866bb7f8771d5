# Where the time goes at full size

## The question that only separate machines can answer

On 256 servers at full speed, with a kill and a cut: are the machines busy, do a few of them make a tail, or do they wait for each other?
One machine can play that size only in time slowed 16 times, which hides stolen CPU, real disks and the network. [The rig](the-rig.md) has been rehearsed on 21 machines, and says how those that lose CPU are reported.
