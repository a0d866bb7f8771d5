# The C library runs the Rust SDK on a thread, and the game polls its own copy of the set

## Problem

Most 3D worlds are made in Unity, Unreal or Godot, and we had a client for none. A third implementation of the session would have had to get retries, floors and
transfers right again, so the Rust one had to serve. A game sets terms of its own: no call may wait, a bug of ours must not end it, and C# must make no garbage.

## Where the session runs

These three were argued, and only the last was built.

1. **In the game's poll**, with no thread. That needs only one copy of the set. But a loading screen of 15 s would have the server close the connection, a Pong would wait for the next
   poll and so misstate the round trip, and looking up a name or reading the system's certificates would stall a frame.
2. **On a thread, with the game reading the SDK's set** under its lock. The game would wait whenever a large frame was being decoded, and the set would change in the middle of drawing.
3. **On a thread, with a copy of the set for the game**, which only a poll changes. This is the choice. Its price is a second lookup for each update, but interpolation needs that lookup anyway.

The SDK's `Listener` doesn't say where a frame ends, and a game must never see a child without its parent. So the SDK gained an `Observer`. The queue between the threads has a bound: beyond it
frames are skipped, and the game is later told how the whole set differs.

## Panics

The servers are built with `panic = "abort"`, and Cargo can't vary that by package. So the library has a profile of its own, `engine`, and catches panics in every call and on its thread.
A `compile_error!` for aborting builds would have broken `cargo build --release` for the whole workspace. At first such a build refused to open a client instead. But it is the library that a newcomer finds beside the server,
and one that never works is worse than one in which a bug would end the game. So it now starts, and the guide says which to ship. Having the servers unwind too would give one build for both, at a cost to their speed that we have not measured.

Reading the code for this showed two more hazards. Neither was seen to happen.

- Tokio swallows a task's panic. If a socket's task had panicked in the middle of a frame, the Rust SDK would have gone on to another server with half a frame in its set. It now ends
  the session with `Error::Panicked`, and a test panics in mid-frame.
- Rust programs ignore `SIGPIPE`, and C programs die of it. The library's thread blocks that signal. No test provokes it.

## Bindings

cbindgen makes the header and csbindgen makes C#'s declarations, both as libraries inside a test that fails if the committed files are out of date. A poll returns one array, so C# crosses into native code
once for each poll and not for each update. There are no callbacks from native code, which Unity's IL2CPP restricts. `WorldObject` is a struct that lends spans and knows which poll it is from. A `ref struct` would have had the compiler
check some of that, but couldn't be kept in a list or passed to an `Action`. The test's loop allocates 0 bytes over 5,000 updates, with their changes, answers, events and poses.

## The cost of a crowd

`scripts/decode` plays a concert viewer's frames to each SDK. The first version took nearly twice the goal of 10 ms a second. `perf` showed almost all of it as waiting for memory: each update is to one of 20,000
objects, in a cache that has gone cold since the last frame.

The table has milliseconds of CPU a second for the frames alone, in C. The three builds ran at the same time, twice each, at a load of 80 to 100 on 32 cores.

| | commit | seed 4102 | seed 4103 |
| --- | --- | --- | --- |
| Each update is a clone of the object | 4b1e2fe | 18.2, 19.1 | 16.8, 17.6 |
| A move carries only its version and pose, and the game's copy is fetched 64 objects ahead | 0b794d6 | 10.3, 11.5 | 10.5, 12.0 |
| **The SDK's own set fetches 32 objects ahead too** | 1877fe2 | 10.4, 9.4 | 9.8, 9.6 |

To repeat it, build `libmeridian_c.so` at each commit, and give `scripts/decode` one more `--replay-to 'LD_LIBRARY_PATH=FOLDER target/engine/viewer'` for each.
Putting what drawing needs in an array of its own took the whole program, with every pose at 60 Hz, from 122 ms to about 35, in separate runs.

In the same runs, writing out an object's fields in place of spreading them took TypeScript from 40 and 33 ms to 34 and 27. With an `Interpolator`, whose angles also lost a floating-point remainder, it went from 92 and 83 to 61 and 52.
[The benchmarks](past-runs.md#decoding-in-each-sdk) have the current figures. C# is still over its goal, by the 3 to 5 ms that it adds to C. We didn't profile that.

## Wrong guesses

- We took an object to be cheap to clone, since its data is only counted. But the count is one more cache miss, on each of two threads.
- The browser first seemed to take 78 ms, while its own profiler put our code at under 20. An idle Chromium takes 25, and Playwright, which we drove it with, listens to every WebSocket message. The benchmark now
  starts Chromium bare, and measures an idle copy of each program too.
- We first replayed the viewer that was sent most bytes. That was sometimes no fan, but one with 2,500 objects in sight, which are cheaper to look up. It is now the one that sees most.
