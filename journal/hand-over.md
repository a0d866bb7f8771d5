# Frames go to the front as they are written

## Problem

A step of the views kept all its frames until it ended. The front idled meanwhile, and then had them all at once. A late step of 100 ms made even its first frame 100 ms old.

## The design

Each piece of a step's frames goes to the front as soon as it is written, and a late step serves the viewers that have waited longest first. The front is woken for every 48 frames, and at the end.
A prototype saved 0.6 cores and 23 ms of lag at p99 in the concert, on another machine. **This version has not been measured on a crowd.** It differs in three ways.

- **The bound is as it was.** The prototype counted parts, and so had to raise the queue from 4 entries to 64. Small steps could then get 64 ahead. Now only the batch that ends a step counts (`server/src/frame_queue.rs`).
- **The simulator runs it**, by the same `Views::step`. Where work takes time, each part leaves once the CPU has paid for it. The simulated front wakes for every part, and has no bound on its queue, as before.
- **Where objects are goes first**, so that the front can place an object by the time a client sees it.

Nothing is handed over while most servers are overloaded, or while any frame waits for a lease. Those steps end as they used to. Five unit tests cover the bound, the wake-ups, the two orders and the lease, and pass.

## Why it was first left out

- **`nor_while_they_have_a_thirtieth` fails.** Near objects pause for 5,277 ms, against a limit of 5,000. It passes at 9d3c2c9c, which lacks the change.
- **A wrong guess:** that small parts cost a starved front more rounds and packets. With no hand-over on a starved server, the pause was the same to the microsecond.
- **The kept seeds have not been run to the end.** The change alters every seed in which work takes time.

Of the other stories, only that of `drains.rs` changed. Its eight cities, which are known to miss deadlines (D24), missed none in the first run. With the patches of a dense crowd and the wrong guess as well, two missed again, so that was probably chance.

## The trace

Each part was switched off alone. These are the pauses of the story's three cities, in ms.

| variant | pauses |
| --- | --- |
| the whole change | 4,050, 4,486, **5,276** |
| without the new order | the same |
| no frame handed over | 3,717, 3,964, 4,793 |
| the simulator holds the parts until the step ends | 3,717, 3,964, 4,865 |
| parts leave early only on the healthy servers | 4,029, 3,032, **5,064** |
| only on the slow servers | 3,900, 3,522, **5,077** |
| only before the fault | 4,183, 4,571, **5,408** |
| only during the fault | 3,716, 3,857, 4,877 |

So it is what happens before the fault that fails the story. Earlier frames probably just give each city another history, and the story has no margin for that. More cities of its kind show how little:

| | first 16: over 5 s | first 64: over 5 s | mean | median | worst |
| --- | --- | --- | --- | --- | --- |
| no frame handed over | 7 | 24 | 5.2 s | 4.5 s | 20 s |
| the whole change | 6 | 27 | 5.5 s | 4.7 s | 20 s |

Over a third miss the limit either way, and in one city near objects stay stopped for 20 s. These runs don't rule out that the hand-over costs 0.3 s.

**Rejected:** having the simulator hold the parts. The story then passes, but only because it no longer sees the change. The hand-over stayed out until a region got away from two very slow servers with real margin.
