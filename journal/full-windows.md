# A full window of each request

**The problem.** A legal burst must set off no election, pause nobody else for 5 s, and leave memory bounded. [H32](bugs/h32-burst-of-detachments-stalls-servers.md) has the mechanism, and the designs that failed.

**The run.** Four servers of a dev build share five cores and one disk of a machine that others were overloading. One region has 70,000 objects. A service sends 32,768 changes at once, or 256 reads or scans, or 4,096 rules, through a server that has no copy of that region. Another changes one object in each region ten times a second, and a player watches one of those. The pause is the longest that either had. Memory is the peak of the largest server. Each table is one run, in this order.

183 groups of 384, in which all parts hang from one hub:

| requests | took, s | pause, s | elections | MB | pause with the gateway's guesses, s |
| --- | --- | --- | --- | --- | --- |
| create parts | 32.8 | 1.5 | 0 | 171 | 1.6 |
| shift parts | 0.7 | 0.2 | 0 | 166 | 0.2 |
| shift hubs | 6.5 | 0.7 | 0 | 170 | 4.9 |
| set hubs' data | 7.6 | 0.7 | 0 | 171 | 5.0 |
| move roots, with data | 1.3 | 0.4 | 0 | 179 | 0.4 |
| set parts' data | 0.7 | 0.3 | 0 | 181 | 0.2 |
| resize parts | 0.8 | 0.3 | 0 | 181 | 0.4 |
| resize hubs | 5.2 | 0.9 | 0 | 209 | 5.8 |
| emit 1 kB | 18.8 | 0.9 | 0 | 409 | 0.8 |
| emit 1 byte | 16.5 | 1.8 | 0 | 285 | 9.1 |
| move roots | 1.8 | 0.7 | 0 | 267 | 0.5 |
| move roots between regions | 4.1 | 2.2 | 0 | 322 | 0.9 |
| change roots' layers | 1.1 | 0.2 | 0 | 300 | 0.2 |
| set control | 1.2 | 0.2 | 0 | 299 | 0.2 |
| detach | 23.2 | 1.6 | 0 | 299 | 1.8 |
| attach | 28.1 | 0.7 | 0 | 258 | 0.5 |
| delete parts | 23.9 | 4.0 | 0 | 302 | 1.9 |
| delete all 183 groups | 0.6 | 0.6 | 0 | 274 | 0.6 |

Loose objects, of which the 32,768 that change have 5 kB each:

| requests | took, s | pause, s | elections | MB |
| --- | --- | --- | --- | --- |
| create | 17.2 | 1.4 | 0 | 926 |
| move | 0.7 | 0.4 | 0 | 936 |
| set one byte | 1.9 | 0.4 | 0 | 1,090 |
| set one byte of the same object | 2.8 | 0.2 | 0 | 917 |
| set all 5 kB | 22.8 | 0.5 | 0 | 1,341 |
| emit 1 kB | 2.2 | 0.2 | 0 | 1,295 |
| change layers | 2.3 | 0.4 | 0 | 1,328 |
| set control | 2.8 | 0.6 | 0 | 1,332 |
| set owners | 2.6 | 0.4 | 0 | 1,381 |
| read | 0.1 | 0.2 | 0 | 1,351 |
| ban | 1.1 | 0.2 | 0 | 1,388 |
| grow to 500 m | 3.8 | 0.6 | 0 | 1,398 |
| shrink again | 1.1 | 0.9 | 0 | 1,400 |
| move to a far region | 7.7 | 0.5 | 0 | 1,494 |
| move back, with one byte | 11.7 | 1.5 | 0 | 1,797 |
| delete | 1.0 | 0.5 | 0 | 1,703 |
| parcels of 33 kB | 46.4 | 0.7 | 0 | 5,222 |
| scan | left after 20 | 1.0 | 0 | 5,222 |

An election is a change of owner that was no hand-over. A busy host still hands regions to faster ones, up to ten times in a row above. The parcels' memory is stored data: all 16 regions keep all 134 MB of them, and a server has 12 copies, each with its log and its snapshot. Logins, outfits, calls and cuts were not run.

**What failed on the way.**

- The parcels set off 21 elections, and the deletions of parts one, with a pause of 5.2 s. That was [H65](bugs/h65-long-turns-set-off-elections.md).
- At first an appraisal walked each group in full, which doubled the cost of a change to it. One such run of the one-byte events had 22 elections and a pause of 6 s, while a build shared its cores. We did not trace that, and two runs since have had none. Large groups are now sampled.

**Steady loads.** Three services change objects of one region ten times a second, on three servers whose fsync takes 10 ms. These are the median times to an answer, one for each run. 0.2.0 is a release build, and the other two are dev builds.

| load | 0.2.0 | with guesses | with appraisals |
| --- | --- | --- | --- |
| 16,000 moves with 8 bytes | 0.06 s | | 0.08 s |
| one byte for 4,000 objects of 1 kB | 0.06 s | | 0.07 s |
| 16,000 offsets, in groups of 5 | 0.40 s | 3.6 and 0.7 s | 2.2, 2.5 and 2.2 s |
| the same, in groups of 381 | 0.14 s | | 2.6 s |

So offsets did not keep up as 0.2.0 does. They are appraised as free, and the owner's server took about 14 s of CPU with or without appraisals, against 11 s. How much of that is the build is not known: compare release builds on a quiet machine. Followers took 3 to 14% more CPU with appraisals.

**What is left.** An owner that takes over after a crash publishes the last second's entries in one turn. A snapshot still encodes a region's outbox and its bans in one piece. Neither showed here.
