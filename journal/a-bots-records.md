# A bot's TLS records

## Problem

The concert of 20,000 [wants about three more threads](the-concert-at-the-edge.md) than its machine has. Its bots take 8.4 cores, of which 3.6 are outside the kernel, and its fronts 7.5.
[Records of our own](cheaper-sockets.md#our-own-records-against-rustlss) had saved up to two cores, but the product keeps a library for that.

## Options

| option | verdict |
| --- | --- |
| Kernel TLS | Not built. This machine's kernel lacks it. |
| rustls's unbuffered interface, used better | It is in use already. In 0.23.49 it takes one slice, and allocates and copies for each record both ways. |
| Fetch rustls's boxed keys ahead, with a cipher suite that notes where they are (bc304fcc) | **Removed.** The waits for keys fell from 4.3% of a front to about 1%, and the fetching and other waits took most of that back. It was 110 lines. |
| **Only the bots take their keys from rustls** | Chosen. It is 200 lines in the load generator, for one cipher, with no change of key. Its tests hold it to rustls's server. |
| Time moves so that TCP needs fewer bare acknowledgements | Not built. A move and a frame can't each follow the other within 40 ms of a tick of 100. So the best timing has one for each tick, where chance has 1.2. |
| Encode moves before the run | Not built. The schedule and the wobble are 3% of the bots, and a minute's moves would take a gigabyte. |

Two smaller changes came with it. A session keeps its unanswered changes and its timestamps in place, but one slow answer moved both to the heap for good, so nearly every bot had them there. They now come back.
And a front no longer returns to a socket that has left the cache, to ask what its last read had shown.

## Figures

Two runs of `concert --side 2 --scale 0.2 --fans 3000 --servers 1 --tls --wobble 20 --slow-time 3` shared four cores of a busy Ice Lake, with bc304fcc's switches off and on. Both were clean. These are a profiler's samples in 12 s.

| | outside the kernel | in it |
| --- | --- | --- |
| bots, before | 9,072 | 9,121 |
| bots, after | **6,566** | 8,885 |
| the front, with cold keys | 6,777 | 6,007 |
| the front, with keys fetched ahead | 6,654 | 5,965 |

The two smaller changes were not timed alone. The lists had about 1.5% of the bots' profile, and the second look at a socket 1% of a front's.

Then `concert --servers 8 --tls --wobble 20 --seconds 15` ran in turn on 32 threads of an EPYC, with fresh seeds. All were valid, and **none was clean**.

| | 02b25462 | 35e22c60 |
| --- | --- | --- |
| the bots' cores | 8.47; 8.57; 8.53 | **7.87; 7.78; 7.83** |
| the servers' cores | 18.45; 18.60; 18.54 | 19.00; 18.86; 18.76 |
| millions of updates a second | 179; 180; 184 | 185; 189; 186 |
| misses, in thousands | 1,336; 805; 550 | 615; 231; 655 |
| core-seconds that the host withheld | 5; 6; 2 | 6; 1; 14 |

So the bots gave up 0.7 cores. The servers took half of that, and sent 3% more. The fronts are no cheaper to speak of.

## What is left

The kernel has 4.7 cores of the bots and 4.8 of the fronts, which is [its floor](cheaper-sockets.md#the-kernels-part) for a connection each. A bot and its socket take 3.6 kB, and fetching them twice a tick is 6% of the bots. No other function outside the kernel has 3%.

## Wrong guess

**That a front's waits for memory could be fetched away.** On these virtual machines a fetch ahead itself waits, we think for the page tables.
