# Showing 70,000 objects without slowing the world

## Problem

The inspector must stay smooth over the concert, and go on showing a cluster while its servers die. It must
also not hurt what it shows: the objects are in the front thread's mirror, and that thread has 20 ms a step.

## Options

**Where the picture comes from.** These were weighed, and only the last was built.

- *Scans through the SDK* need no new server code. But a scan copies a whole region, data and all, on the
  host thread, which also sends the heartbeats. And it knows nothing of edges or viewers.
- *One server gathers for the page.* The picture would die with that server, and the demo invites you to kill one.
- *The page asks every server about itself.* The browser must be able to reach them all.

The front copies 16,384 objects a step, and another thread thins, sorts and packs them. With 70,000 objects,
the longest slice of an answer took 0.4 to 0.65 ms at the median of three servers' answers, in each of 15
runs of 8 s. The worst of a run was 1 to 22 ms. That is wall time on overloaded cores, so we take the tail for preemption, but did not prove it.

**How dots are drawn.** Both were built.

- *WebGL* (2ee2ab5): an answer goes to the GPU as it is, and a shader glides each dot.
- *Pixels* (`inspector/raster.js`): JavaScript blends each dot into one image.

A full concert did not fit on the machine beside its other work. So a script put 70,000 real objects in one
region of `meridian up`, 20,000 of them the size of people, and moved up to 20,000 a second. There were no
fans' connections. The page ran in headless Chromium at 1440 × 860, with **no GPU**, on 16 cores under a load
average of 65 to 100. Each figure is from 8 s of animation frames.

| frames a second, and the 99th percentile gap | WebGL | pixels |
| --- | --- | --- |
| the whole land | 13, 133 ms | 58, 33 ms |
| the crowd filling the map | 16, 117 ms | 54, 33 ms |
| an avatar standing in it, with a set of 9,800 | 13, 167 ms | 38, 50 ms |

The best that WebGL did in two earlier runs was 21. With pixels, the page's script took 7, 11 and 16 ms a frame at
the median. Over a real but small concert (`meridian demo concert --servers 4 --fans 2000`, 14,600 dots), pixels gave 60.

## Choice

The page asks every server, and draws pixels. WebGL's script took under 2 ms a frame without the avatar, so with a
GPU it would very likely win. We had none to measure, and a remote desktop or a virtual machine often has
none either. Pixels are fast enough without one, and one way of drawing is enough to keep.

Rows come sorted by id. So matching each dot to its last place, for the glide, is one merge of two typed
arrays, and no JavaScript object is kept for any dot.

## Wrong guesses

- That WebGL is the obvious way to draw 70,000 points. It was written first, and landed before it was measured.
- That a dot of two pixels across is cheap. As smoothed discs, the whole land ran at 49 frames a second, with 14 ms of
  script. Drawing a crowd's specks as single pixels halved that.
- That a server which isn't ready is catching up. The first page said so of every server each time that regions
  were rebalanced, though all were serving. That state is now *settling*, and is no event.
