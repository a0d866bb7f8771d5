# On a real network, the nearest objects get a frame of their own, and TCP needs a larger window

**Later correction:** the separate machines of this entry were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given for their misses are our guesses of the time.

## Problem

`--links` delays bytes inside the bots, so TCP itself never waits. A real network adds slow start, loss and narrow links.
Before sessions and views were parted, `city --side 4` missed its deadlines on separate machines at a round trip of 40 ms.
We wanted to know whether the new design keeps them there, and what else a real network would show.

## How we measured

Every run is `meridian bench city --side 4 --join --real-round-trip MS` with TLS and tokens, on four servers, timed for 60 s. The machines
were virtual (AMD EPYC, Linux 7.3), and joined by user-space tunnels that added the delay and the loss. **The tunnels used the same cores**, and took
more of them than the servers did. Some machines lost a quarter of their time to other tenants. The services and the checker were near the servers, and the clocks agreed within 7 ms.

- **Apart**: each server had a machine of 5 cores, and all 4,688 avatars were far away.
- **Together**: the servers and the ordinary avatars shared a machine of 8 cores, and only the 200 witnesses were far away. Several such runs fit side by
  side, so the settings were compared this way, all on seed 811203. The witnesses' packets were of 1,500 bytes.

The tunnels carry packets of 60,000 bytes. We got 1,500 with `ip route`: by `advmss 1460` for the witnesses, or by `mtu 1500` on every machine.
A narrow link was an HTB class with a queue of 100 ms at the witnesses' machine. Connections were hashed into 256 classes, so about half of them shared one.
Loss was in both directions. The congestion control was CUBIC unless a row says BBR. Times are in milliseconds, each row is one run, and all were valid unless marked.

**No run broke a promise of the first table, and no session ended unasked.**

## Against the old design

Apart, with an MTU of 60,000 and Linux's default settings.

| round trip | commit, seed | sight lag, p99.9 | slowest teleport | `late`; `leaked`; `stale` | the old design: teleport, and the same counts |
| --- | --- | --- | --- | --- | --- |
| 40 | 1df0416, 718648581 | 172 | 163 | none | 330, and 6,168; 7,795; 2,226 |
| 80 | 1df0416, 740676334 | 204 | 184 | 0; 0; 157 | 596, and 6,114; 7,404; 20,360 |
| 80 | 1df0416, 720062485 | 219 | 220 | none | |
| 80 | 1df0416, 394934071 | 195 | 182 | none | |
| 120 | 1df0416, 191308255 | 297 | 298 | 1,828; 1; 319 | |
| 40, with 0.5% loss | 1df0416, 407375895 | 296 | 222 | 759; 761; 107,400 | 351, and 5,344; 6,358; 132,534 |
| 80, servers of 3 cores | 1876b7e, 536393761 | 226 | 220 | 14; 11; 393 | |
| 80 | 1876b7e, 213096460 | 752 | 752 | 1,309; 312; 1,902 | |
| 80 | 1876b7e, 969807106 | 199 | 199 | none | |
| 80 | 1876b7e, 213096460 again | 242 | 242 | 0; 0; 10 | |

- **The 157 `stale`** fell in two moments, and were at most 41 ms late. One server's machine was losing 26% of its time to other tenants. No server saw a step, a
  commit or a feed take over 50 ms, so we put it down to that machine's tunnel. We did not prove it.
- **At 120 ms, three or four teleports took one more round trip.** With such large packets, 37% of the witnesses' receive windows stayed under 72 kB, and a large set doesn't fit that.
- **One teleport took 752 ms**, and didn't when we ran its seed again. The servers' kernels had mended no loss. In one of 1,401 samples a receive window was smaller than
  one packet, and TCP then waits for a timer. That is our best guess. We saw nothing like it with 1,500-byte packets.

## With 1,500-byte packets

Apart, at 80 ms, with an MTU of 1,500 on every machine and the ordinary viewers on three machines. All are of 1df0416. *Tuned* is the two settings that [we chose](#choice).

| settings | seed | sight lag, p99.9 | teleport: median, slowest | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- |
| the defaults | 337460105 | 289 | 212, 300 | 3,319; 1; 318 |
| tuned | 756296703 | 192 | 130, 179 | none |
| tuned | 816333618 | 241 | 134, 241 | none |
| tuned | 809627292 | 209 | 134, 188 | none |

Together, at the other round trips:

| round trip | settings | sight lag, p99.9 | teleport: median, slowest | `late`; `leaked`; `stale` |
| --- | --- | --- | --- | --- |
| 40 | the defaults | 240 | 126, 240 | 2; 0; 0 |
| 40 | tuned | 197 | 93, 163 | 2; 0; 0 |
| 40 | 5 Mbit/s, tuned with a window of 40 | 252 | 128, 252 | 675; 2; 0 |
| 120 | the defaults | 440 | 283, 440 | 23,072; 980; 3,153 |
| 120 | tuned | 220 | 165, 210 | 1; 0; 40 |
| 120 | 5 Mbit/s, tuned with a window of 40 | 307 | 213, 314 | 5,682; 1; 213 |

The pairs of misses at 40 ms have [a cause of their own](#a-tick-of-100-ms-locks-step-with-the-movers). Those of the tuned run at 120 ms all fell within two seconds, and the oldest state was 16 ms late. We didn't find their cause.

## What TCP offers

A viewer is sent about 1 kB a frame, so its congestion window stays at the initial ten packets. A teleport then sends 50 kB or more, which takes two or three round trips.
These runs are together, at 80 ms. *Idle* is `tcp_slow_start_after_idle=0`, and *window* is the route's `initcwnd`. Rows with a star are from 1876b7e, before the frames were cut, and the rest have the change of 1df0416.

| settings | teleport: median, slowest | `late`; `leaked`; `stale` |
| --- | --- | --- |
| the defaults * | 205, 324 | 13,358; 7,092; 363 |
| the defaults | 200, 314 | 6,130; 0; 31 |
| BBR * | 210, 343 | 17,116; 11,577; 16,948, on a machine that later proved slow |
| idle * | 206, 352 | 12,954; 6,722; 540 |
| idle, window 40 * | 124, 248 | 0; 0; 3 |
| window 100 * | 121, 237 | 256; 277; 29,080 |
| **idle, window 100** * | 125, 203 | none |
| **idle, window 100** | 123, 209 | none |
| BBR, window 100 | 131, 211 | none |
| idle, window 100, `tcp_notsent_lowat=16384` | 127, 220 | none |

We don't know the cause of the 29,080 `stale` with the window alone. Teleports were in time, so it was more likely a stall of the machine than the setting.
Two more runs of BBR with a window of 100 were on the slow machine, one with loss, and were invalid.

| with 0.5% loss | teleport: median, slowest | state age: p99, p99.9 | `late`; `leaked`; `stale` |
| --- | --- | --- | --- |
| the defaults * | 288, 834 | 202, 298 | 31,939; 31,192; 122,834 |
| the defaults | 327, 925 | 203, 300 | 26,930; 14,747; 128,048 |
| window 100 * | 129, 585 | 203, 300 | 8,376; 8,866; 110,417 |
| window 100, `tcp_thin_linear_timeouts=1` * | 142, 603 | 198, 300 | 10,075; 11,492; 109,067 |
| idle, window 100 * | 171, 344 | 196, 298 | 6,826; 7,593; 101,813 |
| idle, window 100 | 130, 406 | 196, 299 | 3,320; 2,175; 103,575 |
| idle, window 100, `tcp_rto_min_us=20000` * | 126, 355 | 211, 316 | 6,711; 6,008; 139,544 |
| BBR, window 100 * | 132, 269 | 208, 301 | 2,468; 3,226; 112,347 |
| BBR, idle, window 100 | 131, 295 | 201, 303 | 2,908; 2,478; 111,395 |

**No setting helps the steady stream against loss.** A frame follows every 80 ms, so the next one shows the gap before any timeout does, and the repair
takes a round trip. The options for thin streams only shorten timeouts. A lower minimum timeout did cut the oldest state from 820 ms to 596, but made the rest worse.

| on a narrow link | teleport: median, slowest | state age, p99 | `late`; `leaked`; `stale` |
| --- | --- | --- | --- |
| 5 Mbit/s, the defaults | 219, 349 | 167 | 8,552; 966; 437 |
| 5 Mbit/s, idle, window 10 | 221, 333 | 165 | 8,443; 0; 512 |
| **5 Mbit/s, idle, window 40** | 166, 254 | 163 | 1,070; 0; 0 |
| 5 Mbit/s, idle, window 100 * | 169, 391 | 165 | 5,849; 2,279; 1,120 |
| 5 Mbit/s, idle, window 100 | 174, 458 | 202 | 5,620; 838; 64,045 |
| 5 Mbit/s, BBR, idle, window 100 | 182, 393 | 171 | 2,215; 428; 513 |
| 150 kbit/s, the defaults | 6,477, 24,051 | 15,155 | over 13 million, and 37,673 `refused` |
| 150 kbit/s, `tcp_notsent_lowat=16384` | 4,899, 21,824 | 11,898 | over 12 million, and 36,845 `refused` |

A window of 100 is more than the link's queue of 62 kB holds, so a large set probably loses its tail. At 150 kbit/s many views don't fit the link at all, and
the server's buffers hold many seconds of frames. Answers wait behind them, which the checker counts as `refused`.

## Choice

**A set is filled by a run of frames** (1df0416). The objects were already sorted, nearest first, but within one frame, and a WebSocket shows only whole messages. So the sorting
helped nobody. Now the first frame has all that leaves and the nearest 200, which in the city fits ten packets. Each further frame has twice as many, and all are written in
the same step, so a fast link waits no longer. With the default settings that took `leaked` from 7,092 to none, and halved `late`. We rejected holding the far objects back until the next
step, which is less code, since it would add 20 ms to every teleport. We didn't build it.

**The operator sets the window, and turns off slow start after idle.** [The guide](../docs/operating/operations.md#tcp-for-distant-players) says how. A program can set neither for its own sockets.

**The server sets no new socket option.** `TCP_THIN_LINEAR_TIMEOUTS`, `TCP_RTO_MIN_US` and `TCP_NOTSENT_LOWAT` gained too little. We measured each through the sysctl that is its default.
BBR is better with loss and no better without, so it is left to the operator.

## A tick of 100 ms locks step with the movers

With the witnesses 40 ms away and the other avatars nearer, every run had two or three pairs that stayed wrong for over 500 ms. They were avatars that walked side by side at the edge of sight, as
[explained elsewhere](distance.md#what-still-misses). We saw none at 80 ms, where the tick is 80 ms. So **every viewer outside the datacentre now has a tick of at most 80 ms**.
These runs are of seed 811203 at 40 ms. The longer tick is 1df0416, and the shorter is f76bea4 with that one change.

| layout, settings | longest sight lag with 100 ms | `late` and `leaked` | with 80 ms | `late` and `leaked` |
| --- | --- | --- | --- | --- |
| together, the defaults | 1,358 | 2 | 225 | none |
| together, tuned | 568 | 2 | 282 | 26, and 695 `stale`, all within four seconds in which the bots were behind too |
| servers apart, tuned | 1,058 | 3 | 166 | none |

Three more runs with the shorter tick were invalid, on a machine that was losing 29% of its time. The change gives a quarter more frames to players within 60 ms. We didn't measure that cost on its own.

**It doesn't end all such misses.** On one machine, `city --side 4 --servers 4 --links internet --seconds 20` was clean with seed 2964100398, and had 4 `late` and 1 `leaked` with seed 681159716.
The longest sight lag was 685 ms. We didn't read those five. Some writers there are a whole change behind, and then no tick helps. On loopback 91% of the city's frames still came 100 ms apart.

## Left undone

- **The server doesn't fit a viewer's budget to its link.** A client on a link that is narrower than its view must send SetBudget itself, or everything is seconds late, near and far alike.
- A lost packet holds up all later frames for a round trip. Only a transport with datagrams would avoid that.
- The bots are Linux clients. Other systems start with other receive windows.
