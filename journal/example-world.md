# A first five minutes that show the idea

## Problem

The demo opened on the inspector, which is an operator's console. A visitor saw grey dots, and could not tell what Meridian does. We wanted
[a small game](../examples/town/README.md) on the public TypeScript SDK. But the demo must need nothing but cargo, and the game needs a service to open its door and
drive its trams.

## Options

These were weighed, and only the last of each list was built.

**Where the service runs.**

- *In Node, started by the demo.* That is how a real world would do it, but the demo would need Node.
- *In Rust, inside the demo.* The example would be in two languages and two folders, and would do nothing under `meridian up`.
- *In a JavaScript engine that is linked into the binary.* Every server would carry that engine, and we would have to give it WebSockets and timers.
- *In the visitor's browser*, as a Web Worker that holds a Web Lock. It is 7 lines more than the service itself. The trams stand still while no tab is open, which nobody is there to see.
  It works only because the demo's cluster asks for no tokens, and the guide says so.

**Where the buttons are answered.**

- *On the admin port, behind a flag.* Every real server would then have code to kill itself, one wrong flag away.
- *In the demo's own process*, which is the servers' parent and needs only a signal. It adds the buttons to the page as it serves it, so the example has no trace of them.

**What draws it.**

- *three.js from another site* would fail offline.
- *three.js, committed.* This came first, cut down by esbuild to the 15 classes that were used. It put 552 kB of another project in the repository, and in every server's binary.
- *three.js as a dependency in npm.* The binary embeds the page, so `cargo run -- demo` and `cargo install` would need Node.
- *WebGL 2 directly*, which is the choice. The town is only boxes on a plane, so one pair of shaders draws it, in 7 kB. Shadows now fall on the ground alone, and not on other boxes.

## What the screenshots changed

- The first line of text gave the distance at which a cup had left. From a tram it read "left your view 12.8 m away" beside "seen within 15 m", because the
  page draws a rider one update behind the servers. It now gives only the rule.
- With eyes at the height of everyone else's, a crowd was a wall of heads. The camera is now 2.2 m up.

## The wait after a kill

The page reports its longest gap between frames in the 10 s after a kill. It first said 3.3 s, twice, which is far more than a failover should take. So we
measured the same gap without the drawing. All runs are of `meridian demo` in the dev profile, on a machine with 32 cores and a load average of about 100.

| client | longest gap, in ms |
| --- | --- |
| Chromium, drawing 1280 × 720 without a graphics card, with the crowd, and taking a screenshot | 3,268 and 3,361 |
| Chromium, drawing a sixteenth of those pixels | 690 |
| Chromium, drawing nothing | 750 and 548 |
| Node | 586 and 111, and 588 with the crowd |

So the 3.3 s were the browser's. The page has not been timed with a graphics card, and has run in no browser but Chromium.
