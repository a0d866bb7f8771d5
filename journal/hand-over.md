# Frames go to the front as they are written

**This is not in the product.** The code is commit 8e42faba, and the next commit reverts it.

## Problem

A step of the views kept all its frames until it ended. The front idled meanwhile, and then had them all at once. A late step of 100 ms made even its first frame 100 ms old.

## The design

Each piece of a step's frames goes to the front as soon as it is written, and a late step serves the viewers that have waited longest first. The front is woken for every 48 frames, and at the end.
A prototype saved 0.6 cores and 23 ms of lag at p99 in the concert, on another machine. **This version has not been measured on a crowd.** It differs in three ways.

- **The bound is as it was.** The prototype counted parts, and so had to raise the queue from 4 entries to 64. Small steps could then get 64 ahead. Now only the batch that ends a step counts (`server/src/frame_queue.rs`).
- **The simulator runs it**, by the same `Views::step`. Where work takes time, each part leaves once the CPU has paid for it. The simulated front wakes for every part, and has no bound on its queue, as before.
- **Where objects are goes first**, so that the front can place an object by the time a client sees it.

Nothing is handed over while most servers are overloaded, or while any frame waits for a lease. Those steps end as they used to. Five unit tests cover the bound, the wake-ups, the two orders and the lease, and pass.

## Why it is not in

- **`nor_while_they_have_a_thirtieth` fails.** Near objects pause for 5,277 ms, against a limit of 5,000. It passes at 9d3c2c9c, which lacks the change. It is not traced.
- **A wrong guess:** that small parts cost a starved front more rounds and packets. With no hand-over on a starved server, the pause was the same to the microsecond. So look at the healthy servers, at the new order, or at the simulator's instalments.
- **The kept seeds have not been run to the end.** The change alters every seed in which work takes time.

Of the other stories, only that of `drains.rs` changed. Its eight cities, which are known to miss deadlines (D24), missed none in the first run. With the patches of a dense crowd and the wrong guess as well, two missed again, so that was probably chance.
