# The fronts' CPU: TLS records, allocators and huge pages

## Problem

After [the redesign](the-redesign-measured.md) the city's fronts took 5.1 cores, up from 4.4, though they sent 40% of the bytes. That is 27 µs for each viewer and tick.

**Most of that growth was only work that had left the pools.** With attackers, fronts and all pools together took 5.7 to 5.9 cores before, and 5.4 to 6.2 after. With `--links 120` they did grow, from 5.4–5.7 to 6.5.
Part of that is [reports of frames](pacing.md). The kernel's counts for some 130 sockets showed 0.58 segments of input for each one sent before, and 0.75 after. Bare acknowledgements from the server rose from 0.36 to 0.43.
BBR was no cause: both versions had it, as the machine's default.

A profile of the city's fronts:

| share | in |
| --- | --- |
| 31% | `send`. Of that, 19 points are loopback delivering to the bot and waking it |
| 10% | `recv` |
| 8% | `epoll_wait`, TCP's timers and the rest of the kernel |
| 51% | our own code and its libraries. Only `memmove` and the allocator had over 2% |

The time goes to cache misses, of up to 400 ns each on this virtual machine. A connection is touched ten times a second, so all of it is cold.

## Options

Eight clusters ran **at the same moment** on one machine of 32 cores, six times, on seeds 52000 to 52005. So all had the same neighbours. In one round the host withheld a tenth of the CPU, and two runs missed deadlines. The other 46 were clean.
6eb52a7c has the switches.

    meridian bench city --side 3 --servers 2 --tls --wobble 20 --seconds 10 --witnesses 20

| variant | servers' cores, by round | fronts, median | bots | memory, MB |
| --- | --- | --- | --- | --- |
| 69b789c8 | 1.37, 1.55, 1.41, 1.29, 1.26, 1.26 | 0.69 | 0.79 | 349 |
| sockets, frames, writers, accounts and answered connections fetched ahead | 1.37, 1.53, 1.39, 1.29, 1.24, 1.24 | 0.68 | 0.79 | 355 |
| **and TLS records sealed and opened in place** | 1.25, 1.39, 1.25, 1.19, 1.14, 1.13 | 0.59 | 0.71 | 335 |
| that, with fat LTO and one unit of code | 1.24, 1.38, 1.25, 1.16, 1.11, 1.12 | 0.59 | 0.70 | 332 |
| or with Reno on loopback (`X_RENO`) | 1.25, 1.38, 1.24, 1.17, 1.13, 1.13 | 0.59 | 0.70 | 336 |
| or with jemalloc (`X_ALLOC=j`) | 1.25, 1.39, 1.25, 1.17, 1.13, 1.12 | 0.60 | 0.70 | 295 |
| or with huge pages wherever three quarters are in use (`X_COLLAPSE=384`) | 1.22, 1.34, 1.21, 1.14, 1.10, 1.09 | 0.58 | 0.70 | 360 |
| or with jemalloc, and huge pages from a half | 1.22, 1.34, 1.20, 1.12, 1.08, 1.08 | 0.58 | 0.70 | 336 |

## Choice

At first we took **records in place**, which saved 8 to 10% of this small city's CPU against rustls's buffered connection. The price was 290 lines of protocol that we had to keep secure: framing, nonces, new keys and alerts.

**rustls now does all of that again, through its unbuffered interface** (322d05cd; f43861c4 has our own). It still allocates once for each record, and keeps its keys behind pointers. But it reads into the thread's buffer, and a connection holds none.
The two ran in turn, under the same bots, on seeds 771200 to 771202:

    meridian bench city --servers 16 --wobble 20 --tls --seconds 10 --server-binary ...

| | cores | in fronts | memory, MB | stolen, s |
| --- | --- | --- | --- | --- |
| our records | 11.84 (invalid), 10.25, 9.95 | 4.62, 4.52, 4.50 | 2,889, 2,769, 2,841 | 216, 70, 46 |
| rustls, unbuffered | 11.57 (4 misses), 10.61, 10.38 | 4.98, 4.79, 4.78 | 2,916, 2,837, 2,977 | 148, 76, 56 |

So the library costs 3.5 to 4.3% of the servers' CPU, which we pay. rustls 0.24 allocates nothing for a record, but it is not released, and the SDK and the etcd client would keep 0.23 beside it. It wasn't built.

Our tests found that rustls accepts a TLS 1.3 record whose header has another kind or version. The content is still genuine. We refuse it all the same, while counting short records.

Fat LTO saves 1% for a much longer build, and was left out.

## Memory

A sampling allocator counted what four servers of `city --side 4` had allocated. They were overloaded, so their logs were long. Of 514 MB:

| MB | owner | what was done |
| --- | --- | --- |
| 97 | Records, of which 60 were in use | Pages of 256, where one list used to double up to 8,192 |
| 77 | Log entries. A log grows to 5 to 8 times its snapshot | Nothing. A shorter log means more snapshots, which a crowd can't afford |
| 52 | Predictors | |
| 29 | Mirrored objects | |
| 26 | Snapshots | |
| 23 | Connections and their sockets | |
| 18 | The gateways' tracks | See the wrong guesses |
| 12 | Two empty queues, each with room for a thousand links | The links are boxed |

Neither change was measured by itself. Over half of all allocations in that run were for merged moves, which cost about 30 each where a plain move costs none. So a hiccup made work.
Their gaps and outcomes now lie inline, and a follower builds no answer. That leaves about a third as many, by reading the code. It wasn't timed.

The allocators then ran side by side, three times, all clean. c3ce918c has the switches. The city is as above, and the concert is `concert --side 2 --scale 0.3 --fans 2500 --servers 2`.

| allocator | city: cores | MB | concert: cores | MB |
| --- | --- | --- | --- | --- |
| mimalloc | 1.13, 1.28, 1.19 | 350, 349, 353 | 1.58, 1.77, 1.67 | 421, 436, 460 |
| mimalloc, with huge pages | 1.06, 1.24, 1.13 | 573, 535, 557 | 1.50, 1.67, 1.59 | 652, 672, 650 |
| glibc | 1.17, 1.34, 1.23 | 296, 297, 289 | | |
| **jemalloc** | 1.13, 1.41, 1.19 | 302, 311, 296 | 1.58, 1.76, 1.73 | 311, 311, 311 |
| jemalloc, with one arena | 1.14, 1.32, 1.21 | 296, 293, 289 | | |
| that, with huge pages | 1.10, 1.26, 1.16 | 313, 318, 325 | 1.57, 1.71, 1.60 | 339, 347, 321 |
| and never giving memory back | 1.08, 1.24, 1.14 | 315, 339, 321 | 1.50, 1.67, 1.62 | 428, 394, 428 |

**We took jemalloc, with small pages.** It saves 14% of the city's memory and 29% of the concert's, and its own thread replaces our calls to give memory back. It needs `make` to build. Under `--slow-time` that thread spun, until the preloaded library slowed its wait too.
mimalloc's older version saved nothing in one run, and nor did a build without its large pages.

Huge pages would be worth their memory, but not their stalls. 02b198a5 makes them on another thread, wherever the heap is three quarters full. On a busy virtual machine that thread took 0.3 s of CPU for about 35 MB, which is some 10 ms a page,
and covered only a third of the heap. We didn't time that variant any further. `cli/src/allocator.rs` says how to turn huge pages on.

## Wrong guesses

- **That fetching ahead would save a tenth.** The functions that waited did leave the profile, and the loops that fetch took their place. It saves 2% of a front.
- **That the allocator's cold free lists mattered.** A cache of each thread's freed blocks (`X_ALLOC=c`) changed nothing in one pair of runs, and nor did jemalloc's.
- **That smaller tracks would be quicker.** With their operations kept apart they take 144 bytes and not 320 (55579c5e). Fronts took 2.4 to 3.7% more, and memory didn't fall. That cluster alone ran its own binary, and its hosts were slower too, so this shows only that there is no clear gain.

## Left

The full city's fronts take 4.8 cores, against a goal of 3.0. Over half of that is the kernel, so [the floor](socket-floor.md) of 2.7 stands unless there are fewer messages. No part of our own code has over 4% of the servers' time, and that is the gateway, waiting for its tracks.
Asking a still viewer for reports less often might save 2%, by estimate, but it would be paced half a second later.
