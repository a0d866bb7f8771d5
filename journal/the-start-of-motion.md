# The start of motion

## Problem

When a still crowd began to move, the views' load leapt up to tenfold, and nobody had traced why.

    meridian-benchmarks view crowd-still --servers 8 --only 2 --seconds 6 --seed 71 --wobble 20 --trace

That prints each tick's cost. Here the views' CPU leapt to over three times that of the moving crowd, and the bytes to 7.8 times, over three ticks.
A real server must also send those bytes.

## Where it comes from

**Most of the leap is the promise.** A viewer is crowded only once its objects have changed 15,000 times in a second. A crowd that moves once and stops is no crowd.
So until it has seen that many, a view must send every change on time, which is about twenty usual frames' worth in two. The deadline has no tick to spare for a distant player.

The rest was ours. These are µs for each frame, in the tick that had most of each, from timers around the stages.

| cause | µs | change |
| --- | --- | --- |
| A view waited for 18,750 changes in a second, since they may come in bunches. | | 15,750 in 0.8 s prove as much, so many viewers are rationed a tick sooner. |
| Each seat searched alone for the distances of its nearest and its largest objects, from nothing. | not timed; 14 with our first attempt, and now 3.5 | One seat searches, and the row checks and scales its answer together. |
| Thousands of entries were taken out of the near list one by one. | 6 in joining | The list is emptied. |
| Each seat searched its set for its own avatar. | 4 to 5 | It does so when it sits down. |
| Each row begins its own track and insertion for every object that starts to move. | 16 to 20, twice | **Not changed.** Rows [now share those](the-steady-concert.md#the-first-move). |

A view that moved to another server began uncrowded too, and was sent about 11,000 plain records. A held set now says for how long its viewer is still crowded.

## Result

The old and the new ran at once, and changed cores every 150 ms. This is one run on a machine at a load of 80. Updates and bytes are exact.

| the tick that ends at | ms of CPU, before and after | updates in a frame | kB in a frame |
| --- | --- | --- | --- |
| 11.2 s | 132, 133 | 2,317, 2,317 | 20.5, 20.5 |
| 11.3 s | 195, 177 | 4,690, 3,722 | 34.1, 28.8 |
| 11.4 s | 268, 127 | 1,207, 945 | 10.2, 7.2 |
| 11.5 s | 100, 80 | 817, 669 | 5.6, 4.8 |
| 12.0 s, for comparison | 83, 63 | 532, 522 | 4.4, 4.4 |

So **the leap takes a quarter less CPU and an eighth fewer bytes, and is not gone.** The crowd's jumps bring no leap, since its viewers are crowded by then.

## What is left

- A login's first frames take 3 ms, of which 1.8 is encoding 13,800 enters, nearest first. Up to 15,750 plain records follow.
  To ration it by what the crowd did before the login would break the promise if the crowd stopped just then.
- A viewer that changes cell still starts its lists again. See [the second look at the engine](the-engines-second-look.md).
- A late step makes no cliff in the engine. With frames in one step of eight (`--merge 8`), a frame covered 160 ms and cost a fifth more, and an update took 6.1 bytes and not 5.6.
  But a view counts each object once in a frame, so a late viewer with 1,700 to 2,700 moving objects stops counting as crowded.

## Wrong guesses

- We suspected plain records. The first two frames go by lists, with under 100 plain records each.
- Our first search for a whole row took a cut-off that let nothing through for unknown, and scaled the others. But a cut-off of 0 lets the avatar through, so it was scaled for ever. That made ranking dearer, until we printed the counts.
